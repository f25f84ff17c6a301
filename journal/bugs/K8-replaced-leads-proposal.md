# K8: a replaced lead's proposal may be adopted

**Status:** dismissed

**Showed:** by reading: the winner's three disks are gone, and etcd has forgotten it. Later also in seed 80035032 of `unclean`, at 838bb2c, where both leads had computed the same bytes.

**Cause:** nothing that is left can tell such a proposal from a result that was chosen.

**Fix:** none is needed for the answer. A lead proposes only once all its logged values are on three disks, and its successor computes from those. So both have the same answer, and only their statistics differ. To refuse such proposals instead [lost results](L6-result-given-up-after-two-losses.md).

**Test:** `Recovery.AReplacedLeadProposedTheSameAnswerAsItsSuccessor` in `src/cluster/node`.

**Cost:** none.
