# L196: after a lost lead and an abort, children that it had run kept their verdicts, with their files gone and unnamed

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests; its script still failed after the fix of [W230](W230-failed-child-without-its-files.md).

**Showed:** The lead of 400 forked children was killed, and the run cancelled. About one joined child in six had a verdict and no file, and nothing named it as lost.

**Cause:** A lead that takes a run over knows only those of the earlier root's children that some worker or pack still has. The abort took it to know all below the highest, so those between were never looked for.

**Fix:** In a later epoch, every child below the highest counts as forked, unless it was dropped. One whose files are gone is `unfinished`, with the reason.

**Test:** `tests/durability/test_aborts_beside_absent_nodes.py::test_children_that_were_lost_with_the_lead_are_named`.

**Cost:** None.
