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
- Without an invoice, a charge above the approved rate is not paid. Release 0.3.0 paid it from the holder's rent.
