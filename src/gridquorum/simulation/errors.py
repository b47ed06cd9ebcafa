"""The error that ends a simulated run."""

from gridquorum.protocol.errors import ServiceError


class SimulationError(ServiceError):
    """A process of the run died, or the run cannot continue. The message says which, and why."""
