# Repeating `card` made a new owner key

**Found by** the operator tester, a model.

**How it showed.** After `owner.key` was taken off the machine, as the manual advises, the card was silently signed with another key.

**Cause.** Every missing key was generated.

**Fix.** `card` refuses if the directory has the party's card or another of its keys, and asks for `owner.key`.

**Cost.** None.

**Test.** `test_card_is_not_signed_with_a_new_key_once_the_owner_has_taken_its_own_away`.
