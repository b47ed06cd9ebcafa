"""What a site's violations and broken promises cost it: cases, penalties and trading limits."""
