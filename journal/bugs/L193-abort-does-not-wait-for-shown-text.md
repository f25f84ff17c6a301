# L193: an abort did not wait for the holders of shown text, if no task was in a pack

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests

**Showed:** `tine logs` had shown 601 lines, which only the lead had, since the other disks were full. The lead was killed, and the run cancelled. It had no text, and its reason was just "cancelled".

**Cause:** A new lead waited for the holders of the saved progress, and said that it lacked it, only if that named packed tasks. The first fix still let a lead that went on give up after 5 s, and its first save then replaced the progress with a shorter one.

**Fix:** Nothing is shown until its progress has all its copies, and only a lead that has read the progress may replace it or end the run. Until then it waits, and names the holders. See [shown.md](../shown.md).

**Test:** `src/cluster/node/shown_test.cc`; `tests/durability/test_aborts_beside_absent_nodes.py::test_a_new_lead_neither_goes_on_nor_aborts_without_the_holders_of_shown_text` and `test_nothing_more_is_shown_while_there_is_no_third_node_to_save_it`.

**Cost:** A run whose three holders are all down stands still until one is back, or all are removed. While a cluster has no third node that is up and has room, its runs show nothing new.
