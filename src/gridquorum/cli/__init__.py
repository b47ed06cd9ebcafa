"""The gridquorum command."""
