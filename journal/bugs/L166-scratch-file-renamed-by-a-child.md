# L166: Writes are lost after a child makes an open scratch file an output

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A child renamed a file of `/tmp` into `/out` while its parent had it open. The parent's later writes succeeded, and were in no file.

**Cause:** The will told only that the scratch name had gone, so the join unlinked the parent's copy, with its descriptors.

**Fix:** The will names the output that each inherited scratch file became, through any later renames. The join moves the parent's descriptors and mappings there, and passes that on to its own parent. If the parent's copy has taken bytes by one of those descriptors since the fork, or the child's text, the parent fails by name: the output lacks them. Under `only(...)` the parent keeps its scratch file, as before, and what a sibling writes to its own copy is never merged.

**Test:** `tests/semantics/test_published_files.py`.

**Cost:** A write to a scratch file looks at the forks that are not yet joined; not measured.
