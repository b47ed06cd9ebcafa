# The work of a block

Approved changes and meter exchanges have a budget per block. Cases are opened and closed in bulk.
