# Right bytes in the wrong place

**The problem.** Our checks were built against [wrong bytes](wrong-bytes-on-disk.md). The fourth [attack](attacks.md) on storage moved right ones instead.
Two pages of an index changed places, or its tail was cut off, or an older one was written over it. Nothing noticed for 70 to 100 s, and the copies went on counting.
Two jobs' input logs were exchanged on one node, and one job was acknowledged with the other's clock readings. A checksum that lies beside its bytes travels with them.

## The audit

| File | What ties it to its place | What was wrong |
|---|---|---|
| Index and its log, while the node runs | A ledger in memory of every page's checksum | Nothing did |
| Index, while it is stopped | SQLite's integrity check; hashes of rows; repair proves a restarted node's copies | The scrubber never hashed a blob under 64 KiB |
| Packs | The index has each chunk's hash | |
| Manifests | Each names its run | |
| Input logs | Each frame's checksums cover the run, the generation and the offset | Nothing did |
| Spills | The hash is in memory | It was found, but not recovered from (below) |
| `scrub` | Nothing. Another's only moves the place where the pass goes on, and the age reported | |
| `era`, `cluster.toml` | **Not mended.** An old one is an old disk ([stale-nodes.md](stale-nodes.md)). Another cluster's `era` was not tried | |

## Pages: a number in the checksum, or a ledger

Putting a page's number into its checksum finds a swap. It does not find an old page, a lost write or a cut, and it changes the format.
A node's index has one writer, so that process can remember every page's checksum. That finds all four, in SQLite's reads as well as the scrubber's. We built only this.
It costs 8 bytes of memory for each 4 KiB, and one more reading of the index at the start. Rows are now read twice in a pass. None of that has been timed.
`TINE_HOME` has many writers, and no ledger; its blobs and manifests are hashed when they are read.

With the attacker's scripts, once each on a busy machine, the swap, the cut and the old index were all noticed, and every copy was back at the first look, 10 s later.
Both exchanges of logs left `run` and `wait` in agreement.

## Spills: damage comes in crowds

The cache forgot one damaged blob at a time. A task that ran again for it put its other blobs, and the cache said that it had those. So each run mended one blob, and after 20 the job was aborted.
Now the first damage puts the whole file in doubt, and a blob that is put again replaces its spilled copy. Reading the whole file at once would also do, but may take minutes.

Only a first attempt was restarted for a lost blob, since a later one may have yet to make it. So a later one that had lost it waited for ever.
Now any attempt that is asked for a missing blob starts again, once for each fault of the file. That may be once too often.

A root that fails 11 times has been tried only on its lead, whose disk may be nearly full. The run is now handed over. The price is that a root which can run nowhere takes
four leads to be aborted, about 26 s each. That did not mend the attack: a child, too, was retried only on its parent's node, and three jobs of three were still aborted.
So a run that is aborted for any task's attempts gets one more lead. Two of two then finished, in about 30 s. Retrying a task on another node would be quicker, and is not built.

**Not done.** The simulator flips and erases, but does not yet misplace.
