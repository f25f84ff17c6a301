# The real night

`make night` has tasks of milliseconds, so it could not show what a real night loses: a long test that starts last, or is thrown away with its node.
`make real-night` runs an unchanged SystemVerilog bench from 48 lists, beside one job of 60,000 tasks and the 20 data-heavy ones.

## Choices

| Question | Choice | Why |
|---|---|---|
| Which bench? | Sixteen of the example's CPUs and a shared memory, by Verilator's own makefile at `-O2`, with no flag of Tine's | `-fno-tine-marks` would hide what users pay |
| How much state changes? | One store in eight goes anywhere in 10 to 100 MB | Every block changes between two checkpoints, which is their worst case |
| How long is the boot? | 2 to 6 s, a third of all the work | A guess. It bounds what `branch_at` can gain |
| What does the peer know? | Last night's lengths, as Tine does | Tonight's would be an oracle |
| How does the peer fail? | The same nodes, at the same times. A killed test is queued again at once, and one that is cut off runs on | Both favour the peer. So do its logs, which stay unsynced on one disk; and its job of 60,000 tasks is split into 30 processes |
| How is `branch_at` checked? | The bench reads its seed only after the boot | Then a branched test must write the very bytes of its native run |

All lists share one small program, so loading costs nothing here. The first night has other lengths and seeds, and no native run: its tests check only themselves, and it is credited with the
second night's work, of which it has the cycles. Every later step starts from a copy of the cluster as the first night left it, so none has the history of its own lengths.

## A yardstick cannot be kept

The first version measured the native work once. In three runs in a row on one machine, the same native tests took 15,200, 13,000 and 11,000 core-seconds, so the last had an
"efficiency" of 1.16. The host has other tenants. Now a native test of 0.2 s runs every 3 s throughout each step, and the work is scaled by its mean speed. That favours Tine a little if Tine's own
traffic slows the sample, and counts against it when idle cores speed the sample up.

Those three runs are still good for the peer, each against its own processor time. That includes the attempts that were killed, so these are upper bounds:

| GNU parallel | Faults | Seconds | Efficiency |
|---|---|---|---|
| Longest first | One | 501 | 0.95, exactly |
| Listed order | One | 465 | At most 0.88 |
| Listed order | Every 20 s | 411 | At most 0.85 |

## Before and after

One run each, on 16 nodes of 2 slots, with a fault every 20 s. Each commit had its own machine and its own run of the peer. In every row but the first night's, all 1,223 tests wrote their native bytes.

| | Commit | Seconds | Efficiency | Median job ends, s | Idle at the end |
|---|---|---|---|---|---|
| GNU parallel, longest first | Beside each | 448; 420 | 0.960; 0.941 | | None |
| Lists alone: no checkpoints on other nodes, and no order | a5e0f065 | 658 | 0.629 | 244 | The last fifth |
| The first night, with no history | 0f93fdb0 | 641 | 0.553 | 218 | The last third |
| The second night | 0f93fdb0 | 527 | **0.771** | 270 | None |
| The same with `branch_at` | 0f93fdb0 | 455 | 0.916 | 219 | The last eighth |

The second row has the second night's tests, and tasks already outlived their lead there. The first night has other lengths, with several tests at the longest, so those two rows do not compare.
Checkpoints and the order were not timed apart here; [the simulator](longest-first.md) has the order alone.

**The tail is gone on the second night, and what is left is processor time.** Of 16,870 core-seconds, 13,010 were useful. Tasks took 1,690 more than native, most likely for their marks. Another 1,820 were outside
any task that was counted: attempts lost with their nodes, checkpoints, packs, etcd and the clients. We have not split that sum. Only 350 were idle.

**`branch_at` gained 14% of the time, where the boots are 32% of the work.** Tasks still took 11,570 core-seconds for about 9,300 of native work, and twice as many bytes moved. Each test
fetches and copies up to 100 MB of the boot's memory. That has not been profiled.

## With two bodies, preemption and the fix for rounds

One run each at 5c90cf24, on one machine, in this order. [The accounts](where-the-cores-go.md) are shares of all cores' time.

| | Seconds | Work scaled by | Efficiency | Tests | Jobs that fork | Repeated | Nodes, etcd and checkpoints | Idle at the end | GB sent |
|---|---|---|---|---|---|---|---|---|---|
| GNU parallel, longest first | 402 | 1 | 0.946 | | | | | | |
| First | 525 | 0.84 | 0.607 | 60.4% | 9.0% | 0.9% | 4.5% | 24.2% | 22 |
| Second | 597 | 1.22 | **0.780** | 75.4% | 8.2% | 1.5% | 7.3% | 0 | 44 |
| Branched | 302 | 0.90 | 1.136 | 72.2% | 14.6% | 3.5% | 8.0% | 0.1% | 32 |

During the second night the machine's processors waited 1,316 s for their host, against 3 to 12 s in the others. With those taken off, it would be 0.84. So this run shows little gain over 0.771, and needs repeating.

The tests took 1.09 times their scaled native time in it, which is about what [one core](two-bodies.md) gives for this bench. That is the largest loss that is left. The second is the nodes' own work; their traffic has
tripled, and we have not traced why. The first night's tail is still there at this seed, and we have not looked at what runs in it. [Both were traced later.](night-traffic.md)
