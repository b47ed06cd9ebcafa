"""The accounts: each site's traded positions, and the settlement of an interval."""
