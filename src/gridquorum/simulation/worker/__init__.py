"""A machine's part of a simulation: the worker, and the validators and site hosts that it forks."""
