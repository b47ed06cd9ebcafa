# Valid profile files were refused

**Found by** the sites tester, a model, in the fixes of the profile readers.

**How it showed.** A two-line note with a date, `120.125` between commas with dotted dates, a decimal mark that only past rows show, columns that end in `tbd`, and the header `Zeit (Ist)`.

**Cause.** The new refusals were wider than their causes.

**Fix.** A quoted line must look like a row. Commas imply a decimal point. Past numbers, but not remarks, may show the mark if no later one does. Any word but an error is a placeholder, and `IST` and `EST` need capitals.

**Cost.** None.

**Test.** `test_equivalent_file` and `test_number_that_could_be_a_thousand_times_larger`.
