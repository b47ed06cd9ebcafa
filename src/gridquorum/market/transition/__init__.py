"""The stages of executing a block. Each passes parts of the `State` between the other packages."""
