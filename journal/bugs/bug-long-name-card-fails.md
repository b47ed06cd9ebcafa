# A long Cyrillic name could not get a card

**Found by** the files tester, a model.

**How it showed.** 122 characters gave exit code 1 and "File name too long".

**Cause.** The limit counts characters, and a file name bytes.

**Fix.** `card` refuses a name of over 200 bytes with exit code 2.

**Cost.** None.

**Test.** `test_name_that_no_file_can_have_is_refused`.
