# Rent from before a grid meter's first complete interval paid for no peak charge

**Found by** the promise checker's recomputation of peak charges, in 3 of about 190 random districts.

**How it showed.** The grid's first readings were late. The holder had paid 404 of rent when its peak was billed, and received only 203. With timely readings it receives both. Later rent makes up for that, if there is any.

**Cause.** `bill_peak_charges` recorded a connection's rent only once an import of it had been billed. From reading the code, late readings across a month's start likewise drop the new month's first rent.

**Fix.** It records the rent from the first interval whose tariff has a peak charge.

**Test.** `tests/market/test_early_rent.py`.
