# K11: results were given up, and a client was told of one that was lost

**Status:** fixed

**Showed:** seeds 20024243, 20606733, 20642639 and 20422260 of d0088e6. We ran each again at that commit, with the holders and each client's answers in the trace.

**Cause:** in all four, a holder that sought proof made the write that its lead had proposed, before the other holders had the files. Then no listed holder had some file.
In the first three the run was given up. No client had been told anything, and without the check that took the write for a chosen result, each seed passes. In 20422260 the write
counted three copies where there was one, so after that disk was emptied the run was settled, and a client was told `ok`. That was mended in 80d7489.
But a sibling was left: a result that did have its three copies, and lost them all before it was settled, was still settled as acknowledged.

**Fix:** such a run is settled with the mark of [L23](L23-acknowledged-without-copies.md), so it is never called acknowledged unless repair finds the file.
That a proposal is given up, and not computed again, is a needless abort: [NX7](NX7-proposal-on-one-disk.md).

**Test:** `Recovery.AResultThatIsLostBeforeItIsSettledIsNeverCalledAcknowledged` in `src/cluster/node`, which fails without the fix. `NoClientIsToldOfAProposalThatOnlyALostDiskHad` has the faults of 20422260, and ends in the abort.

**Cost:** none.
