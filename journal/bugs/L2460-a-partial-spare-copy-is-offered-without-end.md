# L2460: a cut-off node offers a partial spare copy without end

**Status:** fixed

**Found by:** a second reading of the fix for [NSI1](NSI1-a-cut-off-node-keeps-a-spare-copy.md), and a scenario in the simulator. No release had it.

**Showed:** the run's entry in etcd was written 124 times a minute, for as long as the cut lasted. Nothing was lost.

**Cause:** the node names itself as a place to look, and then saves that entry with its copy. It does not save it if the copy lacks a file. So once repair had relieved it, the copy still passed for another node's, and it named itself again.

**Fix:** a node whose copy could not be made to name it does not leave that run to repair again, until it restarts.

**Test:** `PartialSpareCopy.IsNotOfferedOverAndOver`.

**Cost:** such a copy takes room until its node can ask the holders, or the run is purged.
