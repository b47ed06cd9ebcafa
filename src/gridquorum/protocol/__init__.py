"""Entries, blocks, certificates and genesis; their canonical encoding, hashes and signatures."""
