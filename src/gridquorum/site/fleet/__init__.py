"""A fleet of vehicles behind one set-point: their stays, their groups in a plan, and the row's division."""
