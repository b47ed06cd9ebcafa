# `genesis show` passed a genesis with a founding mistake

**Found by** the project's own records; see [deployment.md](../deployment.md#mistakes-that-are-permanent).

**How it showed.** Founders check the genesis with `genesis show`. It exited 0 for a site whose limits are all 0, a check meter rated below a site of its feeder, and `solve_timeout_ms = 60`. An earlier release, or another tool, can assemble such a genesis.

**Cause.** Only the commands that make cards and the genesis checked these, so that an existing district would still start.

**Fix.** `genesis show` prints its listing and the fingerprint, and then applies the assembly's checks of limits, parameters and amounts. No service applies them, so an existing district still starts.

**Cost.** `genesis show` exits 2 for an existing district that has such a mistake.

**What remains.** A genesis has no devices. So only `card site` can find a heat device without heat limits, or a grid connection's swapped limits.

**Test.** `tests/deployment/test_genesis_show.py`.
