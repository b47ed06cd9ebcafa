"""A solve: when it starts, which bids it admits, the exchange update, and how it ends."""
