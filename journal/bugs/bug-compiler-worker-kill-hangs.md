# A killed worker of the kernel compiler hung the validator

**Found by** the tester of large districts, a model.

**How it showed.** After SIGKILL of one worker, the validator logged nothing, never listened and survived SIGTERM.

**Cause.** `multiprocessing.Pool.map` waits for ever for a dead worker's task.

**Fix.** The compiler uses `ProcessPoolExecutor`, which fails when a worker dies, and the validator exits 1. The workers exit with their parent, since they would otherwise keep its pipes open.

**Cost.** None.

**Test.** `tests/kernels/test_worker_pool.py`.
