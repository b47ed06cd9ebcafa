"""Times solves under the scenario faults in virtual time, with real site clients and a CPU cost model."""
