# Replacing the disks one at a time lost the history

**Found by** the storage tester, a model.

**How it showed.** Each validator got an empty disk once all four were healthy, as the manual said. Heights 1 to 7,151 of 8,020 ended on no validator, and all four stayed healthy.

**Cause.** The status ignored the store's gap unless it held a handover or a document in force. A validator was healthy as soon as it had a snapshot.

**Fix.** A validator reports `catching_up` until each connected peer has said that it lacks the missing heights (`catch_up/history_sources.py`). Up to `f` peers that leave four requests in a row unanswered are ignored. Peers are asked again every 30 s, since they may restore segments. The last page is synced before the status changes. Two other ways to hide a gap are closed too: an archive file that has disappeared is noticed at the start and after each sealing, and a manifest that is rebuilt takes each segment's heights from its index.

**Options that were dropped.** Calling every gap a problem would leave a validator unhealthy for ever once its peers have moved old segments. Letting peers announce what they hold would let one liar do the same, and requiring `f + 1` such claims would miss the one validator that keeps the whole history.

**Cost.** After a lost disk, `status --wait` lasts as long as the backfill. A history response repeats its request. The start lists the archive directory.

**Test.** `tests/simulator/test_backfill.py`, `test_disks_that_are_replaced_whenever_all_are_healthy_lose_no_block` and the two after it; `tests/storage/test_damage.py`, `test_lost_archive_file_is_a_gap_before_any_read` and `test_gap_within_a_sealed_segment_outlasts_a_lost_manifest`.
