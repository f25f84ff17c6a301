# H192: after three handovers, a lead waited for its own full disk, though three others had room

**Status:** fixed

**Found by:** a reader of the journal, which admitted it. It is one part of A40.

**Showed:** On seven nodes, the disks of a run's first four leads were filled. The run had not ended 90 s later.

**Cause:** A lead that could not write its answer handed the run over only if fewer than three had done so.

**Fix:** Once enough other disks have room for the answer, such a lead gives the run to the node with most room, if that has twice its own.

**Test:** `tests/progress/test_full_leads.py::test_a_fourth_full_lead_does_not_wait_while_three_disks_have_room`.

**Cost:** The root runs once more. A run that has had six counted handovers still waits, as does a lead with 1 GiB free.
