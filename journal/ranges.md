# Ranges: why blobs are still asked for one by one

**The problem.** A byte that moved between nodes cost about five core-seconds a GB, and tasks that read a remote table waited for a fifth to two fifths of their time. The design was to ask a block's home for a range of a snapshot,
merged once there and streamed, in place of a `Want` and a `Hint` for each blob. Its target was 2 core-seconds a GB. We profiled first, and **did not build it. The target is missed.**

## Where a GB goes

`lookup` at a tenth moves 4.3 GB among 8 nodes. Core-seconds a GB for both ends, by `perf`, on 32 Intel cores at a load of 30 to 45, with OpenSSL 3.0; one profile each.

| Threads | Before | Now, in a second run | Of which |
|---|---|---|---|
| Bulk links | 2.2 | 1.9 | TLS 0.8, the kernel's TCP 0.5, copies within and around TLS 0.3, clearing the message 0.1, its CRC 0.1 |
| Copiers | 1.4 | 0.9 | The hash 0.3, the copy into a message 0.2, the copy into a frame 0.1, its CRC 0.1. Fresh frames were 0.4 |
| The control link: every `Want` and `Hint`, and all lending of tasks | 0.6 | 0.4 | Flat |
| In all | 4.2 | 3.2 | |

Only the 0.4 of [kept memory](kept-memory.md) is a gain. The rest of the difference is noise.

TLS, TCP, the hash and one copy at each end make 1.9. Ranges would remove at most the last row, and a connection of their own about 0.5 more. That is 7% of `lookup`, for a second way of finding and sending data
beside the first, which must stay for recovery. Merging at the home was meant for `fields`, but [scouting](scouting.md) has since put its readers there.

## What the waits were

They were round trips in a row, and one thread.

| Change | By itself |
|---|---|
| **A table is fetched by regions.** Each miss used to bring its own 2 MiB, and the links idled until the next. Once 8 of a region's 32 groups have been missed, all 64 MiB are asked for. So at worst four times as much is fetched | `lookup` sent the same bytes, with 9,300 faults for 9,900. Its tasks waited 10.7 s for 14.0, in the quieter of two turns. In the other the host stalled it three times as much, and it waited 25.2 s for 17.2 |
| **A node of under four slots has two threads for bulk links,** not one. One was busy for most of the transfer. This gains only where a core is free, as it is while tasks wait | 8.1 s for 10.7, and 12.7 s in the other turn |

| Tried, and dropped | Why |
|---|---|
| Read ahead by the median length of the last 16 scans, from a scan's first miss (the commit "Try reading ahead by the median of recent scans") | `full_size` at 2.5 GB waited 5,070 times for 7,970, but sent 15% more, and read no sooner. By the lower quartile: 12 to 17% fewer waits, and 5 to 8% more bytes. That job is bound by its bytes |
| Let tasks with over 2 MiB of data give up their slots at once, now that placement does not depend on it | No difference in `copies`, `records`, `fields` or `transpose`, in two turns |
| Send frames without the copy into a message | By argument: a queue to a paused peer would then hold an ended run's whole arena |

## Programs on which nothing was tuned

`make bench-shapes ARGS="uneven --nodes 8"`, without and with all of this and kept memory, at the same time, twice. The load was about 90, so the seconds say nothing of the bound. The ratio of core-seconds to the threads' is the least that it could be on 8 cores in all.

| | Core-seconds, before | After | Over the threads' | Seconds of waiting for data, before | After | MB sent |
|---|---|---|---|---|---|---|
| `library`: skewed reads of 800 MB | 46.5, 46.9 | 46.2, 43.9 | 2.6 to 2.7 | 39.8, 38.3 | 33.1, 27.2 | 5,660 |
| `dumps`: a ragged storm, read back in pieces | 28.9, 28.7 | 27.8, 28.0 | 1.5 | | | 910 |
| `mosaic`: written by rows, read by columns | 31.1, 30.0 | 28.6, 31.0 | 1.7 to 1.8 | 13.8, 18.2 | 12.5, 11.4 | 1,100 to 1,260 |

Before the changes, at a load of 45, they took 2.3, 1.8 and 2.7 times the threads' work over 8 cores, once each.

## What is left

- In `full_size`, a fifth of the waiting is for small blobs of the root's, which each reader asks the lead for as it comes to them.
- A constant stride of more than a block is still not followed. `mosaic` has one.
- `progress` is bound by its root, at 54 µs a join, of which no function has over a tenth. Comparing only the reducer's own pages should save a twentieth of that, and did not show through the noise.
