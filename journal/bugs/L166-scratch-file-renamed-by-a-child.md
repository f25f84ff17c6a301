# L166: Writes are lost after a child makes an open scratch file an output

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** A child renamed a file of `/tmp` into `/out` while its parent had it open. The parent's later writes succeeded, and were in no file.

**Cause:** Not looked into.

**Fix:** None; there was no time.

**Test:** `tests/semantics/test_writers_at_a_join.py`, where the case that names this bug is expected to fail.

**Cost:** None.

**Breaks:** P20.

**Known issue:** If a child renames a scratch file into `/out` while its parent has it open, the parent's later writes are lost. Close it before the fork.
