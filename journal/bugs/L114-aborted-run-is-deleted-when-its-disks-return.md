# L114: an aborted run's sound copies are deleted when their disks are put back

**Status:** open

**Found by:** an independent tester of storage.

**Showed:** A cancelled list's three holders ran for some seconds on empty folders. `tine wait` said "put their disks back". Once they were back, each node deleted its copy, and no run was short of copies.

**Cause:** If repair finds a file of a run with no answer nowhere, `GiveUpParts` drops the program and inputs from its entry, and then the holders of every output. `Judge` then tells each node to let go.

**Fix:** None yet. Such a run should keep its holders and be marked with `has_lost_part`, as one with an answer is.

**Test:** `tests/durability/test_holders_of_files.py::test_an_aborted_run_is_whole_again_when_its_disks_return`, which is expected to fail.

**Known issue:** If all three holders of an aborted run start without their disks, its tests' verdicts and files are deleted when the disks return. Mount a node's disk before it starts.
