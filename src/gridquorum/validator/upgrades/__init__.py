"""How a validator passes from one release to the next.

Votes, views and logs carry over, so an upgrade is a restart, and the safety argument of Simplex covers it. A
block of the earlier rules that was in flight is finalized or abandoned like any other. This release cannot
execute such a block, so the earlier installation does, and the state that it returns is migrated.
"""
