# Rent from before a grid meter's first complete interval paid for no peak charge

**Found by** the promise checker's recomputation of peak charges, in 3 of about 190 random districts.

**How it showed.** The grid's first readings were late. The holder had paid 404 of rent when its peak was billed, and received only 203. With timely readings it receives both. Later rent makes up for that, if there is any.

**Cause.** `bill_peak_charges` recorded a connection's rent only once an import of it had been billed.

**Fix.** It records the rent from the first interval whose tariff has a peak charge.

**Second fix.** Late readings across a month's start had the same effect: the rent was reset when the new month's first import was billed, not when that month began. A holder that was owed 685 received 222. Rent and unpaid charges are now kept by month, a correction of rent counts in its own interval's month, and a month's charge is paid from the rent of that month and later ones.

**Tests.** `tests/market/test_early_rent.py`.
