"""What a site may bid, and the cases and claims that may cost it money."""
