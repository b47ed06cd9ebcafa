# Neighbours pay for the energy of a site whose join was lost (open)

**Found by** the operator tester, a model.

**How it showed.** All validators returned to copies from before a site's join, and their owners accepted the loss. The join was approved again. Two honest neighbours each paid 5.00 of `silent_premium`, together the 50 kWh that the site had drawn meanwhile.

**Cause.** The check meter's register includes that energy, but the site is no member in those intervals. The neighbours' readings of them were lost too, and sites without readings pay for a gap first.

**Why no fix.** The surviving ledger has no trace of the join or of that meter's earlier registers. Its entries equal those of silent sites that hide their own draw, which is what the premium is for. Without the premium, the same neighbours would pay the energy as `feeder_loss`. The parties have to settle it outside the ledger.

**Test.** Expected to fail: `tests/market/test_lost_join.py`.
