# L3611: a signal to every process lost the files of a test that waited for a tool

**Status:** fixed

**Found by:** a developer, from what L3002 had left.

**Showed:** SIGTERM went to every process of a `tine run`, as at the end of a Slurm job. A bench that was waiting for its solver left no text and no file.

**Cause:** The tool died first. That failed the attempt at once, so the parting look found nothing to look at.

**Fix:** An attempt whose tool was killed [leaves its whole files](../endings.md#an-attempt-leaves-its-files-on-its-way-out), as any that fails does. An abort takes those of the attempt that had written most.
Tools could have been started with the signal ignored instead, but then a wrapper script could not stop its own children.

**Test:** `tests/durability/test_stopped_as_it_ends.py`.

**Cost:** None. The wait of 2 s that an earlier fix had added is gone.
