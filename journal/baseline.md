# The baseline

**The baseline is `707c85758be056c82bd0199aec5015ee1fab6b78`.** Time later versions against it.

An earlier commit, `44c8ed6`, also has a subject that starts with "Baseline:". Do not use it. Its main job works, but its
scale benchmarks hang: a root's flushed text was held back while the root waited for stdin, and the benchmarks' driver waits
for that text before it answers. `707c857` mends that. It also contains two small paging improvements that were made in between.

## First figures

Measured on one virtual machine with 32 AMD EPYC cores, **at reduced sizes**. Medians and ranges of three runs; no answer
was wrong. [docs/performance.md](../docs/performance.md) has the rest, with the targets.

| Command | Figure | |
|---|---|---|
| `make bench-merge-storm ARGS="--scale 0.04"` | Writing 2 GB, dense | 1.17 s (1.16 to 1.25) |
| | Reading it back | 1.44 s (1.32 to 1.49) |
| | Writing 200 MB, interleaved at 1 byte | 2.49 s (2.41 to 2.82) |
| | Coverage of 2,400 children: most received by a node | 89 MB (88 to 90) |
| `make bench-straggler ARGS="--scale 0.05"` | No faults | 2.64 s (2.46 to 2.77) |
| | A node paused midway | 1.08 times that (1.03 to 1.12) |
| | A node ten times slower | 1.52 times (1.51 to 2.26) |
| `make bench-hot-snapshot ARGS="--scale 0.0625"` | 64 nodes read 64 MiB | 2.56 s (2.44 to 3.03) |
| | Most copies sent by a node | 2.20 (2.19 to 2.20) |
| `make bench-empty-tasks ARGS="--scale 0.2"` | `parallel_for`, one node | 71,600 a second (50,000 to 91,900) |
| | `fork`, one node | 1,230 a second (910 to 1,510) |
| | `join_next`, one node | 13,200 a second (11,800 to 17,400) |
| `make night ARGS="--scale 0.11 --faults"` | Last job acknowledged after | 109.0 s (108.0 to 131.1) |
| | Efficiency | 0.41 and 0.42 |

The slowest night's plain check was cut short by our time limit, so it has no efficiency, and not all its answers were checked.
