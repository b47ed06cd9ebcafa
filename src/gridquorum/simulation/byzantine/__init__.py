"""Byzantine validators, one per module. Each runs the honest node and changes what it hears, says or does."""
