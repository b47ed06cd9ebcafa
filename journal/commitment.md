# On/off decisions in stages

The exchange needs convex costs, and real plant has minimum loads, minimum times and start costs. docs/commitment.md has the rules that were chosen.
