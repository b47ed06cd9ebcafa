"""The only error that the execution of a block catches."""


class SolveError(Exception):
    """A solve has broken one of its own invariants, which fails that solve.

    Raise it only for a condition of the state and the block. Anything that depends on the machine, such as a
    lack of memory, must end the validator instead, or replicas would differ.
    """
