# A renamed feeder got a new owner key

**Found by** the gateway tester, a model.

**How it showed.** `card feeder` with another `--name` made a new `owner.key` beside the old card.

**Cause.** The check for a missing key looked only for a card with the same name.

**Fix.** Any card of that role counts.

**Cost.** A directory with another party's card of the same role needs an `owner.key`, or the command must get an empty directory.

**Test.** `tests/deployment/test_renamed_feeder.py`.
