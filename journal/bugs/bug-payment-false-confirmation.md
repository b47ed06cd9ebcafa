# `payment` confirmed a payout that the ledger had not recorded

**Found by** the money tester, a model.

**How it showed.** A mistyped record of 9,000 shared a block with the two that completed its number with 900, and its owner read "has taken effect".

**Cause.** The command compared only the batch's number.

**Fix.** The outcome lists the records by which a batch takes effect, and the command looks for its own. A digest of the batch would have been shorter, but any member could have guessed the amounts from it.

**Cost.** About 45 bytes per signer in that block's header.

**Test.** `tests/client/test_commands.py`: `test_record_is_not_confirmed_if_others_complete_its_number_in_its_block`.
