"""Integer arithmetic, arrays, a block's input and output, and the records that the packages exchange."""
