# L460: without a cluster, a power cut lost what a run had shown

**Status:** fixed

**Found by:** the author of [shown.md](../shown.md), by reading.

**Showed:** A run showed two lines and a verdict. With its vault's index put back to what had last been synced, `wait` gave no text at all.

**Cause:** Progress was saved without a sync, because a synced save in a home also empties the index's log, and that waits for every other command's reads.

**Fix:** Progress is synced in the log, before any other command can read it, and is left there (`VaultIndex::WriteToLog`). So it still waits for no reader.

**Test:** `tests/durability/test_power_cut_without_a_cluster.py`, which fails without the fix.

**Cost:** One sync for each save, which no task waits for. The first save comes after 200 ms, and saves take at most a twentieth of the time. On a loaded host, an empty program took 0.13 s (0.145 before; 0.12 in 0.6.0), and a list of 1,500 empty tests 0.61 s (0.57; 0.50). Those are medians of nine and five alternate runs, whose ranges overlap: the list took 0.47 to 0.76 s.
