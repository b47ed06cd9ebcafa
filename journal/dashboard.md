# The dashboard

## Problem

The first dashboard had the right figures, and misled anyone who had not written it. In a 4-validator simulation it
labelled frozen data "now", showed "Live" for 150 s of a halt, counted two crashed validators as "4 faulty", needed a
mouse for any price, and printed a flag's field names. The gateway also read every site's row after each solve.

## Whether the data is live

| Option | Result |
| --- | --- |
| The page times the last change of height | The first version. It needs a timeout above the longest honest pause, so it took 150 s, and a reload reset it. An idle district without meters has a block only every 15 minutes, so no timeout is right. |
| Compare the last block's time with the browser's clock | Not built. A simulation's clock is not the browser's, and the idle district would again look halted. |
| Count the validators that answer | Not enough. Two on `withhold` answer, and claim to vote. |
| Show the validators' diagnosis, that a block has been due for 10 s | Chosen. It holds on any clock, and for a gateway that starts during the halt. |

"Live" is now the last of the page's states, and is reached only when nothing else applies. Listing the other ways in
which data freezes found two that the diagnosis cannot see: a gateway that fails to read a new schedule while headers
still arrive, and a background tab, which does not poll. Both now dim the page.

The two survivors of a crash report too few peers, which had made them "faulty". Only a validator that does not answer is
"down". If none answers, the page does not claim a halt, since the gateway may be the one that is cut off.

A later run of the `withhold` test never showed a figure. Such validators ignore half of all clients, and an observer
subscribes to only f + 1, which can be exactly those two. A gateway that gets no push within 5 s now reads its first header.
In three of four further runs they ignored the gateway, and the two others did not both report a stall. The page then
says "No quorum" with the last block's time, and does not claim a halt.

## Redraws

Each changed card was replaced whole, which dropped the tooltip, the focus and any opened row up to four times a second.
Saving and restoring each kind of state was rejected: the scroll position already had such code, and every new control
would have needed more. Elements are now patched in place, in 40 lines. Bills and cases have keys, because otherwise
the opened row moves to another interval whenever a new bill arrives on top.

The tooltip became a readout that is always visible, and starts at the current interval. Its first version had labels
such as "Electricity planned", which ran into their neighbours on a phone; the tests now compare every element with its card.

## Cases

A site that bids out of bounds raises three flags per solve, and they shared a list of 500 with the closed cases. They are
now counted per party, in the gateway, since the page would see only what the list has left. The first version closed
that card with its latest flag, so it alternated between open and closed at every solve. It now stays open until a whole solve
has passed without one.

A gateway reads a day of headers at its start, so an older open case was missing, and the summary said that nobody needs to act.
It now also follows `previous_flag_height`, for up to 4,096 blocks.

The wording of a gap first used a number that a change of the rule then dropped, which would have shown "NaN%". A table
of names cannot catch that, so a test renders a real gap.

## Replay

| Option | Result |
| --- | --- |
| Keep every header in memory | Not built. At an estimated 5 kB each, a day's are 250 MB. |
| Filter the final timeline by height | Not built. Counts per party and amended cases cannot be unwound. |
| Rebuild the timeline from a copy that is kept every 256 heights | Chosen. A replayed answer comes from the same code as a live one, and a test checks that the two are equal. |

An event's button first jumped to its start, where nothing has happened yet. It now plays the event to its end.

## 40,000 sites

The gateway needed all rows only for their sum and the number of held sites. The schedule's summary now has both, so it reads
3.9 kB of leaves and its own row per solve, instead of 31 MB. `/v1/schedule` reads the rows when a client asks. The price is
that its first request needs a validator; later ones fall back to the last answer, at that answer's height.

A recorded ledger with its roster padded to 40,000 sites and 4,000 open cases gave these medians, on a busy machine. No
district of that size ran.

| Work | Time |
| --- | --- |
| Each of the page's answers but `/v1/cases` | 1 to 5 ms, at most 23 kB |
| `/v1/cases` | 12 ms, 20 kB |
| Encoding `/v1/schedule`, on a thread | 1.2 s, 38 MB |
| The Merkle tree that a validator rebuilds for one member's row or bill | 53 ms |

The last row is the next limit: a gateway's start reads 96 bills.
