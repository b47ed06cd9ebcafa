"""A central solver and a schedule checker that share no model-building code with the product."""
