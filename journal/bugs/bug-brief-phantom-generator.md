# A false generator escaped the invoice within the tolerance for energy

**Found by:** By the bills tester, a model, after the first fix.

**Symptom:** A holder that declared a generator at 3.90 for two intervals earned 3,325 against an invoice of 2,400.

**Cause:** Undeclared energy of up to 1/32 was ignored, whatever it had earned.

**Fix:** It is ignored only if it has also earned at most 1/32 of the invoice.

**Test:** `test_tolerance_for_undeclared_energy_is_worth_only_the_invoices_price`.

**Cost:** An honest generator with a mean price of several times the invoice's returns its margin on the meters' difference.
