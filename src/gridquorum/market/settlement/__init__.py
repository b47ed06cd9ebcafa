"""The accounts: traded positions, each interval's bills, invoices, payments and defaults."""
