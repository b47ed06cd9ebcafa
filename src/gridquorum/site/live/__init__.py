"""The agent of a real site: its inputs, its durable state and its set-points."""
