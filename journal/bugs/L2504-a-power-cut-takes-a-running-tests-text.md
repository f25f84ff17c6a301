# L2504: without a cluster, a power cut could take the text that a running test had shown

**Status:** fixed

**Found by:** comparing the changelog, which says that shown text is synced first, with the code.

**Showed:** With the files in `run-nodes/RUN.shown` put back to what had been synced, the aborted run lacked text that `tine logs` had printed.

**Cause:** [L970](L970-a-stopped-test-can-keep-less-than-was-shown.md)'s fix wrote those files without a sync.

**Fix:** Each is synced, with its folder, before the text is shown.

**Test:** `test_so_does_the_text_of_a_running_test` in `tests/durability/test_power_cut_without_a_cluster.py`.

**Cost:** A few syncs for each look at a running test. It was not measured.
