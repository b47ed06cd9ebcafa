"""The error that ends a simulated run."""


class SimulationError(Exception):
    """A process of the run died, or the run cannot continue. The message says which, and why."""
