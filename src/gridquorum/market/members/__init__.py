"""The district's members, and the approved changes to them."""
