# Only a row's first cell was guarded against formulas

**Found by** a reading of the project's own records.

**How it showed.** A member's text with `;=` in a later cell became a formula in spreadsheets that split at semicolons.

**Cause.** Only a semicolon in the first cell caused quoting, and such spreadsheets honour only the quotes with which a line begins.

**Fix.** In later cells an apostrophe precedes a formula's first character after a semicolon.

**Cost.** None.

**Test.** `test_no_later_cell_begins_a_formula_where_spreadsheets_split_at_semicolons`.
