"""A site's bills and flags, with the bills recomputed from verified reads."""
