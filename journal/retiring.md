# Retiring old snapshots

**The problem.** A run's cache kept every blob until the run ended. A job of many rounds filled its nodes' memory, then their
disks, and was aborted. The night's fault campaigns each left about 2 GB that nothing could reach.

"It is only a cache" is less comfort than it sounds. A lost node's share is made again from the snapshot that its tasks
forked from. If that is gone too, recovery goes back round by round to the job's start. And a blob of the root's comes
back only by running the root again.

## Options

Only the last was built.

| Design | Against it |
|---|---|
| Drop the least recently used when the disk is full | A job over 200 GB reads its oldest blobs last. Memory and disk still fill first. |
| Trace from the root, and broadcast a filter of what is live | It walks millions of leaves, and knows nothing of the blobs of children that have not been joined. |
| Count references at the root | An entry for every live blob, on the node that is shortest of memory. |
| **Compare each of the root's snapshots with the last** | Chosen. It costs what was overwritten, and nothing for a job that only adds. |

What a snapshot no longer has at an address is retired once every earlier fork is closed. The list goes down a binary tree
of the run's nodes. Each drops its copies, and what it made itself.

- *The same bytes at two addresses.* They were made twice. The cache counts that, and never retires such a blob. So no
  trace is needed to be safe.
- *Lineage.* While no child has left a blob behind, no child can ever be run again for one, and old snapshots go at once.
  Otherwise they go oldest first, when they pass 16 times the budget or a quarter of the disk. So recovery costs more than
  before only where the job used to be aborted, or nearly.
- *Latecomers.* A stopped backup may still ask for a retired blob of the root's, which used to mean damage, and restart the
  root. Now only ten seconds of asking, with no new fork meanwhile, does that, and the run then retires no more. The trail skips what has gone.
- *Reuse, not release.* A retired frame stays readable until a new blob of the same run takes its place. That spares the
  kernel's work of freeing and zeroing: 47 to 61 µs for each 64 KiB, measured by a small program on a busy host.

A task that comes back to a block that was evicted retires that version too, so thrashing no longer fills the disk.

**Measured** by `tests/bounds/test_rounds.py`: 80 rounds over 16 MiB, or 1.3 GB in all, spill at most 64 MiB on a node of 64 MiB,
and run no task twice. On four nodes with disks of 512 MiB the job survives losing one before its last round. A fault campaign
of the night peaks at 422 MB instead of 2,606.

**Other tasks.** A quicksort in place kept a copy of its array for each level. So a task that ends retires the blobs of its own writes that its
result does not name, which is all of them if it has failed ([H730](bugs/H730-sound-tests-given-up-for-the-spill-of-ended-ones.md)). A remake does not, since those may be what it is run for.

**Weak.** A task other than the root retires nothing until it ends, nor what its children made. And a fork that stays open holds back all that comes after it. Memory that is written twice
between two forks, with a join between, is missed.

## Long chains of remakes

Once [child i of every round ran on one node](placement.md), losing that node meant remaking all 80 rounds of its share, on the node that asked.
`test_a_node_can_be_lost_after_many_rounds[children]` began to fail. We guessed one cause, and there were two.

1. **The disk.** The root says only once that a blob is superseded, so a remade one stayed for good. Now the blobs of finished remakes go, oldest first,
   when a `Put` would otherwise fail. One that an ordinary task has read is exempt: the chain was run for it.
2. **Memory.** Each remake waited, in its sandbox, for the one before. Now a node keeps only the earliest 8, and 4 more for each slot. The
   others are stopped when they wait, and started again in their turn. Until it forks, a task reads only what earlier tasks made, so the earliest can always go on.

| Measured on 8 cores, four clusters at once | Failed |
|---|---|
| Before | 8 of 12. The four that we read had filled the disk. |
| With the first | 2 of 16, both for memory |
| With both | 0 of 24, nor did the variant in which the root writes |

| Not built | Against it |
|---|---|
| Retire remade blobs in time, as lineage is | A disk that is cramped by live data would drop the wanted blob at once, again and again. The last resort acts only where the job was aborted. |
| Remember what the root has superseded | Exact, but every node would keep a hash for every blob of every round. |
| Retire what a remake has overwritten | A block that is partly overwritten is still needed, and reads by the merger are not reported. |

A third cause showed in about one run of 30: [a remake that was stopped and started again](bugs/NRI1-remade-twice-stays-for-good.md) made its blobs twice, and so kept them for good.

**Weak.** A long recovery keeps the spill file at its limit, three quarters of the room it has. A remade blob that is live but has not been read yet can be dropped, and is then
remade again. Remakes that have forked were at first not limited, and [a chain of those ran out of memory](bugs/H9-job-that-fits-is-aborted.md).
