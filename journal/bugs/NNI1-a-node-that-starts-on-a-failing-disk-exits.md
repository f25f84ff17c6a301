# NNI1: a node that is started while its disk gives errors exits

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seeds 8028 and 8035. Nodes were restarted while reads or writes gave EIO. They exited with 2 or 4, and stayed down once the disks worked. That breaks P67 and P69, and operations.md's "Mend the disk or the network; nothing else is needed".

**Cause:** `Vault::OpenWatched` tries twice, and then its error ends `Roles::Start`. A running node would wait for its disk, salvage the vault and join again. [NNB1](NNB1-one-failed-read-at-the-start.md) covered only one failed read.

**Fix:** `tine node` says so in its log, and starts again every 2 s for as long as the error is an I/O error of the kernel's or of SQLite's. It holds neither its port nor its folder meanwhile. Any other error ends it as before.

**Test:** `tests/progress/test_starting_on_a_bad_disk.py::test_a_node_that_starts_while_its_disk_gives_errors_joins_once_it_is_mended`, which fails at cb8a028. It also passed by hand with 5% to 70% of reads, writes and syncs failing.

**Cost:** `up` and `restart` wait for such a node, where they failed at once.
