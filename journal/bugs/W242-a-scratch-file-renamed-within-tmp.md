# W242: a parent's descriptor does not follow a child's rename within `/tmp`

**Status:** open

**Found by:** an independent tester of the core.

**Showed:** A child renamed a scratch file that its parent had open. The parent's later writes succeeded, and `stat` of the new name gave 0 bytes.

**Cause:** (from reading the code) The join takes such a rename for a removal and a new file. [L166](L166-scratch-file-renamed-by-a-child.md) follows only a rename into `/out`.

**Fix:** None was tried, for lack of time. Reading the new name fails the task by name, so only its size can mislead.

**Test:** `test_a_descriptor_follows_a_childs_rename` in `tests/semantics/test_scratch_files_after_a_join.py` is expected to fail.

**Cost:** None.

**Breaks:** P86.

**Known issue:** If a child renames a scratch file within `/tmp` while its parent has it open, the size of the new name leaves out the parent's later writes. Close it before the fork.
