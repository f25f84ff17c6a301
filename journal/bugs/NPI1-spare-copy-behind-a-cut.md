# NPI1: a node that is cut off from a run's holders keeps its spare copy

**Status:** open

**Found by:** the simulator: 2 of 1,500 unclean seeds at 71e0dd1e, 880721 and 880899. Then 6 of 2,500 more, from 890000. All have the fault `split`, which lasts for good; only the first two were traced.

**Showed:** "n4 does not let go of its copy". No run was lost, denied or short of copies.

**Cause:** A restart [no longer rewrites entries](../run-index.md), so etcd does not show that a restarted holder still has its copy. A node with a spare copy asks the holders itself,
and keeps what may be the last copy until one answers. If it can reach none of them, that is for as long as the cut lasts.

**Fix:** None. Asking them although they are silent let one of the two seeds pass, but it holds up the collector in every round, and was taken out. Not tried: having the
steward write the holders' new incarnations when a node asks for that through etcd.

**Test:** None but those seeds, which a change to the simulator would move. `scripts/sweep unclean` reports it now and then.

**Cost:** None.

**Known issue:** A node that cannot reach any holder of a run, after they have restarted, keeps its own spare copy of that run until it can. That costs only its disk space. Mend the network, or remove the node.
