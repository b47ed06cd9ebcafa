# A refused file ended the agent if the inbox was a separate mount

**Found by:** the clients tester, a model.

**Symptom:** Moving the file to `refused/` raised an OSError. It was found by reading the code, and shown with an
injected error.

**Cause:** A rename cannot cross file systems.

**Fix:** The file is moved with `shutil.move`.

**Cost:** None.

**Test:** `tests/site/test_inbox_mount.py`.
