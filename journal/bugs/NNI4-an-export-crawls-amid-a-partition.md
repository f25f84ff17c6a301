# NNI4: an export of many inputs neither ends nor gives up while the nodes are cut off from each other

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 8113, at e3ad430. Each of five nodes was cut off from the others, and a client reached three. Its `export` of a run with 700 inputs had said nothing after 240 s. So it was in seed 8108, with nine nodes and 90 inputs. That breaks P68. Every file had its three copies.

**Cause:** From reading. `RunBlobs::Get` in `src/tools/client/cluster_service.cc` has a patience for each blob, and none for the command. If its node lacks a blob and cannot relay, it moves to the next node and calls `FindRun` there, which waits over 3 s for etcd. The inputs are spread over all nodes, so that happens again and again.

**Fix:** A reader asks where the files are at most every 10 s, unless one blob has failed three times. And it has a patience for all its reads: it gives up, with 4, once the time lost to failed tries outgrows all other time by 20 s. `replay`, `debug` and `wait --out` read in the same way. The other commands that repeat a request (`submit`, `ls`, `bin restore` and `purge`) stay with a node that works, and stop at the first item that fails.

**Test:** `tests/durability/test_export_amid_a_partition.py`, which was expected to fail, and `RecordedRunTest.IsNotReadForEverIfEachBlobTakesASecondTry`.

**Cost:** A command that would have crawled to its end amid a partition may now exit with 4.
