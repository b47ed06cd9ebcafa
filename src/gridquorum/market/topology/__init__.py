"""The district's sites, meters and feeders as indexes, and the limits on the flows between them."""
