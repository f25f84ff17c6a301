# L25: "a lead that had been replaced wrote to it", in the simulator

**Status:** fixed

**Showed:** seeds 30435452 and 30441025 of `scripts/sweep unclean`, at 04c87ab.

**Cause:** the writer was no replaced lead. A node opened an era, which is its proof, but went on asking for one, and waited 2 s for a silent node. It then compared its vault with etcd, and made the write that the present lead had just proposed. That was the lead's own result, so no answer was at risk.

**Fix:** a node that has its proof stops comparing.

**Test:** both seeds keep their course at 04c87ab with that one line added, and then pass. `Recovery.ANodeThatHasGotItsProofMakesNoWriteThatWasOnlyProposedToIt` in `src/cluster/node` fails without that line.

**Cost:** none.
