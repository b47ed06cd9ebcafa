# Neighbours pay for the energy of a site whose join was lost

**Found by** the operator tester, a model.

**How it showed.** All validators returned to copies from before a site's join, and their owners accepted the loss. The join was approved again. Two honest neighbours each paid 5.00 of `silent_premium`, together the 50 kWh that the site had drawn meanwhile.

**Cause.** The check meter's register includes that energy, but the site is no member in those intervals. The neighbours' readings of them were lost too, and sites without readings pay for a gap first.

**Why no fix.** The surviving ledger has no trace of the join or of that meter's earlier registers. Its entries equal those of silent sites that hide their own draw, which is what the premium is for. Without the premium, the same neighbours would pay the energy as `feeder_loss`. The parties have to settle it outside the ledger.

**Test.** Expected to fail: `tests/market/test_lost_join.py`.

**How it was closed.** The final run charges a silent site no premium, and the lost member's energy opens a case (`tests/market/test_lost_join.py`). A repeated join with its original time and opening registers bills that energy to the site (`test_repeated_join_bills_the_site_from_its_original_time`), if its day has not ended before the approval. Otherwise the site pays it in the next day, and the feeder has opposite gaps in the two days.
