# L114: an aborted run's sound copies are deleted when their disks are put back

**Status:** fixed

**Found by:** an independent tester of storage.

**Showed:** A cancelled list's three holders ran for some seconds on empty folders. `tine wait` said "put their disks back". Once they were back, each node deleted its copy, and no run was short of copies.

**Cause:** If repair finds a file of a run with no answer nowhere, `GiveUpParts` drops the program and inputs from its entry, and then the holders of every output. `Judge` then tells each node to let go.

**Fix:** Repair and the collector treat any settled results as they do an answer: the holders stay named, and the run is marked with `has_lost_part`. Only a run with nothing to show gives up a lost program.

**Test:** `tests/durability/test_holders_of_files.py::test_an_aborted_run_is_whole_again_when_its_disks_return`.

**Cost:** An aborted run that is lost for good counts as short of copies until it is removed or expires.
