# NNI4: an export of many inputs neither ends nor gives up while the nodes are cut off from each other

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 8113, at e3ad430. Each of five nodes was cut off from the others, and a client reached three. Its `export` of a run with 700 inputs had said nothing after 240 s. So it was in seed 8108, with nine nodes and 90 inputs. That breaks P68. Every file had its three copies.

**Cause:** From reading. `RunBlobs::Get` in `src/client/cluster_service.cc` has a patience for each blob, and none for the command. If its node lacks a blob and cannot relay, it moves to the next node and calls `FindRun` there, which waits over 3 s for etcd. The inputs are spread over all nodes, so that happens again and again.

**Fix:** none yet.

**Test:** `tests/test_export_amid_a_partition.py`, expected to fail.

**Cost:** none.

**Known issue:** While etcd is away and the nodes cannot reach each other, `export` of a run with hundreds of inputs may take many minutes, and says nothing. Nothing is lost. Interrupt it, and export when the network is whole.
