"""Simplex with stable leaders, as a pure state machine that knows nothing of energy."""
