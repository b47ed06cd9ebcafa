# A repeat must make progress

**Problem.** An overdue search was repeated up to twelve times for 45 s each, whether or not it came any closer. A repeat that gave way to another solve lost all that it had found.

**Decision.** The first repeat always follows. A further one follows only if one of the last two has lowered the least duality gap so far by an eighth. Any other solve starts from the unfinished search, if its gap is within 2% of the traded value.

**A wrong guess.** I first demanded a quarter of the gap. With rounds of 1 to 1.5 s, searches that do converge are slower than that. These are the gaps after each solve of five such chains, in percent of the certificate's limit, until the one that is certified:

| Case | Gaps |
| --- | --- |
| A stressed district, at three speeds | 2579, 673, 247; 7787, 436, 297, 132; 7080, 501, 187 |
| A boiler that answers after 4.5 s | 804, 53, 31 |
| Forced rounds | 488, 42, 23 |

Even an eighth in every repeat was too strict: another chain had 7080, 501, 180 and 198, and was then certified. So one repeat without progress may follow one with it. A search that has stalled still ends with its first repeat.

**Silent sites.** A solve that continues another's search still tests a site without a bid against the last plan's prices. Otherwise the repeat could move a price past that site unnoticed.

**Not done.** The slopes of a [slow site's model](slow-supplier.md) are not carried over, except as far as its weights have followed them. They have had only one secant when an early plan is published.
