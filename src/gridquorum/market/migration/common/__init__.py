"""What steps 1 and 2 share. Both produce layout 3."""
