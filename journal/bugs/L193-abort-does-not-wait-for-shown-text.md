# L193: an abort did not wait for the holders of shown text, if no task was in a pack

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** `tine logs` had shown 601 lines, which only the lead had, since the other disks were full. The lead was killed, and the run cancelled. It had no text, and its reason was just "cancelled".

**Cause:** A new lead waited for the holders of the saved progress, and said that it lacked it, only if that named packed tasks.

**Fix:** A lead that takes a run over to abort it waits for them in any case, as long as for saved tasks. If the progress was never read, the reason says so.
A lead that goes on with the run does not wait for mere text, which it makes again. If the run is aborted before that is done, the reason says that some may be missing.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_an_abort_waits_for_the_holders_of_shown_text`.

**Cost:** Such an abort waits up to 4 minutes for nodes that are down, or after a `--timeout` until they are back or removed.
