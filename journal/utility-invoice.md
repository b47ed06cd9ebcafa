# The utility's invoice

## Problem
Four known issues had one cause: the ledger rebuilt the utility's bill from the holder's declarations and the
district's meters. A true rate and an invented one are the same entry, and a high grid meter has the readings of
low members' meters. Only the invoice tells them apart.

## Design
The owners record it like a payment, since it is a fact and one honest witness suffices. It is optional, because
it needs a monthly entry by hand. A final run pays a peak as an advance at the approved rate, and keeps each
interval's advance, energy and income for 128 days.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Which lines | One new kind, `utility_invoice` | `peak_charge`, `rent` and `balancing`, as in the first version. A statement recomputes the last two from the day's pools, so the invoice's part would have been a difference. |
| Who shares it | The members, by their energy in the invoiced days | The energy of the uncleared billing periods needs no state, but is that of a few hours once a period has been paid. |
| The state for that | One row per day, and per several days above 4,000 sites | A row per day would take 41 MB at 40,000 sites. This takes 4.5 MB. |
| A member that has left | No share | It may have been paid out, so its share would become a default. |
| When | As soon as its days are final, also during a run | Only between runs. No step reads what the invoice changes, so that wait had no purpose. |
| Exports | Checked like imports | The first version checked only imports, and a false export price kept the rent of an export limit. |

## Limits
- The invoice has the holder's own draw, so its mean price stands in for that of the district's energy. A holder
  whose own draw is much cheaper than the district's could return too much. The owners can leave the energy out.
- Without an invoice, a charge above the approved rate waits for the holder's rent.

## Rent pays the rest
The first version paid nothing above the approved rate, which is 0 by default. With default settings, the members then paid a planned peak's charge of 100 in the price, got it back as rent,
and the holder paid the utility alone. That was a wrong bill, and release 0.3.0 had not had it.

| Option | An honest holder, by default | A false rate gains, until an invoice |
| --- | --- | --- |
| Only the approved rate | Loses every peak charge | Nothing, but a false tariff keeps the rent |
| The declared rate | Is paid | Any sum |
| **The rest from the holder's later rent** | Is paid for planned peaks at once | The rent, as a false tariff does |

The unpaid rest is a column of the peak's own interval, so an invoice for that interval also ends the payments.
