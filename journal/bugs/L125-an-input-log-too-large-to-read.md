# L125: a run was saved with an input log that no replay could read

**Status:** fixed

**Found by:** a reader of the fixes to backups.

**Showed:** A run that read 2.06 GiB of a `--live` file was `ok`, though `replay` and `export` refuse so large a log. The manual says that it is aborted.

**Cause:** Only the readers checked the bound of 2 GiB, on an input log and on a list of steps.

**Fix:** The call that would take the log past it aborts the run, so what has been logged can still be read. A run whose steps, names or spans of text pass it is aborted in place of its answer.

**Test:** `tests/durability/test_largest_input_log.py`. The bound on steps has none: it takes tens of millions of tasks.

**Cost:** a logged value is encoded twice more. Not measured.
