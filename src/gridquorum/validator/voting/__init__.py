"""When this validator proposes, votes, wants another leader, and may vote again after a boot."""
