# A feeder's owner can block a join whose meter already signs (open)

**Found by** a reading of the project's own records.

**How it shows.** The owner installs the joining site's meter key as its check meter's. Once that meter's readings arrive, the join is invalid, and the site needs a new meter key.

**Cause.** A reading proves who holds the key, but not where the meter is installed.

**Not fixed.** Letting a join take any exchanged key would let a joining site silence another member's meter, unless approvers notice. Binding a reading to its location changes every reading's format. Neither was built.

**Test.** `test_feeder_owner_cannot_veto_a_join_whose_meter_already_signs` is expected to fail.
