# A silent site keeps every plan provisional for two hours

**Found by:** A model that measured [the rough mix of sites](../waiting-for-sites.md#silent-sites), in congested districts.

**Cause:** A silent site denies the certificate while a price is an eighth away from that at which it chose its row, and it has room to respond. On a congested feeder, a site of 58 kW can meet that test. One denier makes the whole plan provisional.

**Still open:** The status is true, since that site's answer could change its feeder's price, and a site that is down for hours sends the same as one that is about to return. But the other feeders' prices are as good as proved.

| Option | Objection |
| --- | --- |
| A narrow site stops counting once a repeat has awaited it in vain | A prototype certified 25 of 32 triggers instead of 22. But an agent that takes a minute to restart then makes its neighbours trade a whole day at its feeder's scarce price, finally. |
| A certificate for each zone | Not built. A trade is provisional or final for a whole interval, so it needs another settlement. |

**Test:** `test_narrow_site_that_was_awaited_in_vain_keeps_no_plan_provisional` in `tests/market/test_repeats.py`, which is expected to fail.
