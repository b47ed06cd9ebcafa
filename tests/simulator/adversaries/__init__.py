"""Byzantine validators. Each runs the real Node, and alters or adds to what it sends."""
