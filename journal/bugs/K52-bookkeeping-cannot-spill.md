# K52: a run's bookkeeping cannot spill

**Status:** open

**Found by:** a reader of what the journal admits

**Showed:** A task that made 250,000 stores across 64 GiB of addresses was aborted on a node of 64 MiB. That an open fork holds back retiring, and that only the root retires, was not tried.

**Cause:** written blocks, masks, steps, lineage and names of files are ordinary containers on the heap.

**Fix:** none for the cause, which takes a form on disk for each of them; that was not attempted. Other jobs no longer have a run aborted ([A38](A38-jobs-crowd-each-other-out.md)), and one test no longer costs its list (H104).

**Test:** `tests/bounds/test_small_nodes.py::test_a_task_that_scatters_its_stores_spills`, which is expected to fail.

**Cost:** none.

**Breaks:** P64.

**Known issue:** A job that writes to very many scattered blocks, such as 250,000 on a node of 128 MiB, is aborted; raise `--memory`.

**In full:** A job whose bookkeeping does not fit in a node's `--memory`, such as 250,000 scattered written blocks on 128 MiB, is aborted and does not spill. Raise `--memory`.
