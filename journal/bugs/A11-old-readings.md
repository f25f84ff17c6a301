# A11: a submission or an acknowledgement rests on an earlier reading

**Status:** a limit

**Found by:** an independent reader of the journal.

**Showed:** An input of 2 MiB rotted beneath the file systems of all its holders, after a run had read it. The next job with that input was accepted without an upload, and then did not succeed.

**Cause:** Hundreds of runs may share 200 GB, so [they share readings](../what-counts-as-a-copy.md). A submission takes any earlier one, if the file system says that nothing has changed since.

**Fix:** None. Each `submit` would have to wait for a reading of all its inputs. For an acknowledgement the window can be narrowed and never closed: a reading's first bytes are old when it ends.

**Test:** `tests/durability/test_broken_vaults.py::test_a_submission_replaces_copies_that_have_rotted_since_they_were_read`, which was expected to fail.

**Cost:** none.

**Limits:** P33, P41.

**Why it is a limit:** A disk can rot just after any reading. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/durability/test_broken_vaults.py::test_copies_that_have_all_rotted_since_they_were_read_abort_a_job_and_never_mislead_it` asserts what happens, in place of the test that was expected to fail.
