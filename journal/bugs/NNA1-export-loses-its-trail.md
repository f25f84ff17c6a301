# NNA1: `export` failed if the node that had the trail went down

**Status:** fixed

**Showed:** Twice in about 50 exports beside random faults: "cannot read a saved file: n4 does not answer". The run had all its copies.

**Cause:** A trail has one copy. `export` read it once to see whether it could, and again to write it, and only the first could fail without harm.

**Fix:** The file is written again, without the trail. An export into a pipe cannot be, so it first copies the trail to a temporary file.

**Test:** `tests/durability/test_fetching.py::test_an_export_outlasts_the_loss_of_the_node_that_has_the_trail`, which fails at cb8a028; and `::test_an_export_into_a_pipe_outlasts_the_loss_of_the_trail`, which fails without that copy.

**Cost:** An export into a pipe needs room for the trail in `TMPDIR`, or leaves the trail out.
