# NPI1: a node that is cut off from a run's holders keeps its spare copy

**Status:** fixed

**Found by:** the simulator: 2 of 1,500 unclean seeds at 71e0dd1e, 880721 and 880899. Then 6 of 2,500 more, from 890000. All have the fault `split`, which lasts for good; only the first two were traced.

**Showed:** "n4 does not let go of its copy". No run was lost, denied or short of copies.

**Cause:** A restart [no longer rewrites entries](../run-index.md), so etcd does not show that a restarted holder still has its copy. A node with a spare copy asks the holders itself,
and keeps what may be the last copy until one answers. If it can reach none of them, that is for as long as the cut lasts.

**Fix:** If a holder is alive but silent to it, the node adds itself to the part in etcd as a place to look, as it already did for a part that is lost. Repair then has the holders prove their copies,
writes their new incarnations and drops the place, so the node needs to ask nobody. Asking them although they are silent was tried first: it holds up the collector in every round.

**Test:** `Restart.SoIsOneWhoseNodeIsCutOffFromThem`.

**Cost:** Two writes to etcd for each such copy.
