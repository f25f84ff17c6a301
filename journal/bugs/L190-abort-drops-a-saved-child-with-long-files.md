# L190: a local abort dropped a saved child whose long files passed 16 GiB

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** With no cluster, a child left a small file and sparse images of 17 GiB in all. `tine tests` said `passed`. After `cancel` it was `unfinished`, and its small file was gone too.

**Cause:** The abort did not count as saved the long files that had been copied to the vault as the child ended. It read them again, which held up a timeout. The bound that was put on saved children against that ([A6](A6-shown-test-is-dropped.md)) then dropped them.

**Fix:** The abort takes those files as they are. No bound applies to a saved child.

**Test:** `tests/durability/test_room_for_an_abort.py::test_a_shown_child_with_over_16_gib_of_sparse_files_is_kept`.

**Cost:** None known. Such an abort no longer reads the files.
