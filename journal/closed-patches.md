# Closed patches: conflicts checked where the stripes lie

**The problem.** When children share memory irregularly, saying which bytes each wrote takes up to as much as the bytes do. All of that went to the
parent, since it alone decides conflicts: 305 MB for 312 MB of data, at single bytes. The aim is a hundredth.

## Options

Only the last was built.

| | |
|---|---|
| Add up a hash of each child's addresses, and compare the sum with that of the whole range | It needs no message. But it proves something only if the children cover a range exactly, and only once all have ended. A conflict must be reported though a later child never ends |
| An owner for each range of addresses, that keeps what has been written there | The work is linear. But it is state to place, lose and rebuild |
| **Ask another node, with no state, whether some outlines are apart in one section** | Chosen. No answer is always safe |

A child of the root whose stripes take over 1/256 of its [patches](patches.md) leaves them in blobs, and sends only the heads of the parts: section, blocks
and count. That is all that an overlay needs. For each batch of results, the parent lists by section the outlines that it has joined and those
that have just come, and sends each list to the holder of its first. The lists travel as folds do.

**Only "apart" is ever believed, and it only saves work.** If the answer is no, or late, or there is no other node, the parent fetches the outlines and checks them as it
would any patch. It does the same when an edit, a reduction or an open patch comes near a closed one. So the report of a conflict is still made in one place.

## Measured

`make bench-merge-storm ARGS="--nodes 8 --cases shuffled"`: 312 MB, on one quiet virtual machine of 8 cores, one run, in whole MB. The figures before
are from [performance.md](../docs/performance.md), on 32 nodes.

| Shuffled at | 1 byte | 8 bytes | 100 bytes |
|---|---|---|---|
| The parent's node receives, before | 305 | 42 | 15 |
| Now | 3 | 1 | 0 |
| Most received over the mean, before | 9.8 | 4.1 | 3.1 |
| Now | 1.39 | 1.35 | 1.46 |

At single bytes that is about a hundredth, and not clearly under it. We did not find out what the 3 MB are.

## What it costs, and does not do

- The stripes are kept twice, in the outline and beside the values.
- Each batch compares a section's earlier outlines again. Batches grow while the parent waits, but hundreds of children that all share every section were not measured on a cluster.
- A parent that is not the root, or that joins one child at a time, still gets all the stripes.
- The trail does not keep outlines. So `peek` and `blame` run again each child whose closed patch has the block in question.

`patch_checks_test.cc` compares the reports with a plain array, while answers go missing and forks open and close.
