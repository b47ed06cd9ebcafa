"""Evidence of market power, for `gridquorum audit market`."""
