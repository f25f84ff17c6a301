# Measurements of 0.7.0

Two virtual machines of 32 AMD EPYC cores (family 25) ran nothing else, on hosts with other tenants. The first ran seeds 1 and 2 of the night, at 9da19a466. The second ran all the rest, at 250adb227.
The fixes after that commit were not timed. The earlier releases are d6533750 (0.6.0) and 707c857. No run gave a wrong answer.

## The night

These are the steps of `make whole-night ARGS="--scale 0.25"`, in the order in which they ran. A cell has the seconds, the useful share, and for 0.7.0 the efficiency by the clang build.

| Step | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| First night: GNU parallel, clang | 243.1; 0.534 | 170.0; 0.618 | 191.3; 0.658 |
| First night: 0.7.0 | 234.7; 0.597; 0.551 | 137.6; 0.822; 0.752 | 167.8; 0.766; 0.742 |
| First night: 0.6.0, a lighter one | 172.7; 0.749 | 136.3; 0.869 | 174.8; 0.707 |
| With history: GNU parallel, clang | 161.4; 0.927 | 120.7; 0.902 | 140.4; 0.902 |
| With history: 0.7.0 | 160.7; 0.836; 0.832 | 143.8; 0.822; 0.740 | 144.4; 0.845; 0.845 |
| With history: GNU parallel, default build | 148.1; 0.932 | 140.2; 0.897 | 147.5; 0.921 |
| With history: 0.6.0, a lighter one | 135.1; 0.871 | 120.4; 0.867 | 139.3; 0.870 |
| With history: 0.7.0 with `branch_at` | | 126.1; 0.796; 0.770 | |

On seed 3 the default build's night ran just before 0.7.0's. `peer-listed` was completed only at a tiny scale, and the default build had no first night.

| Seeds 1, 2 and 3 | 0.7.0, first | 0.7.0, with history | 0.6.0, first | 0.6.0, with history |
|---|---|---|---|---|
| Nodes, with checkpoints, % | 5.6, 7.3, 7.5 | 7.6, 7.9, 7.5 | 6.2, 6.7, 5.4 | 7.1, 7.3, 6.7 |
| etcd, % | 2.1, 2.1, 2.1 | 2.2, 2.3, 2.0 | 1.5, 1.6, 1.5 | 1.6, 1.5, 1.7 |
| Lost work and the rest of sandboxes, % | 2.4, 3.9, 2.5 | 3.4, 3.9, 3.1 | 3.0, 2.8, 3.3 | 2.3, 2.2, 2.9 |
| Idle at the end, % | 27.7, 0.0, 7.8 | 0.0, 1.4, 0.0 | 13.1, 0.0, 17.5 | 0.0, 0.2, 0.1 |
| Urgent jobs: median, s | 0.68, 0.87, 0.77 | 0.81, 0.90, 0.79 | 0.69, 0.71, 0.63 | 0.62, 0.69, 0.66 |
| The slowest of them, s | 2.64, 1.98, 12.49 | 1.65, 2.23, 3.47 | 1.50, 1.91, 1.79 | 2.02, 2.28, 13.01 |
| Polls: the 99th percentile, s | 1.08, 3.17, 0.95 | 1.16, 2.96, 0.24 | 0.47, 0.86, 0.72 | 1.05, 0.50, 0.41 |
| GB sent by standing nodes | 13.2, 16.9, 15.8 | 18.2, 17.6, 16.4 | 22.8, 18.8, 16.5 | 21.4, 19.8, 17.4 |

**0.6.0 was faster with history on each seed, but its night is lighter.** It has no commands, steps or transient nodes. So those lists ran the bare bench with the same arguments, all 16 nodes were standing, and four did not leave at once.
It had the same jobs that fork, polls and urgent jobs, and a fault every 20 s. Where a list had had commands or steps, its bench's log was compared with the native one, but not every verdict.
One try to run 0.7.0 on that lighter night failed through a mistake in the set-up. So **it is not known whether 0.7.0 is slower on like work**.

The host's speed drifts. Tine's tests took 0.89 to 1.12 times the processor time of the clang build's, minutes apart, and efficiency counts only the drift that goes against Tine.
Tine's bench had default flags. It is too small to skip, and its functions that evaluate each cycle have the same sizes as with `-fno-tine-skip`, so one night served for both comparisons.

## Shapes

`make bench-shapes` ran three times for each commit, in turn. Each cluster had 8 nodes of one slot and was pinned to 8 cores, and four such clusters ran at once. Fourteen lone nodes of one slot then ran at once, on two cores each.
The host disturbed the third turn of the earlier releases. 707c857 was given only seven programs. The work is the core-seconds on threads, and the bound is an eighth of it.

| | Work | 707c857, s | 0.6.0, s | 0.7.0, s | Over its bound | 0.7.0 on one node, s | Median core-seconds: 0.6.0; 0.7.0 |
|---|---|---|---|---|---|---|---|
| `bisect` | 8.4 | 12.27, 12.07, 13.19 | 7.61, 7.91, 9.24 | 3.43, 3.49, 3.54 | 3.3 | 18.58, 19.09, 18.73 | 59.7; 23.7 |
| `halves` | 10.4 |  | 9.97, 9.32, 12.2 | 5.19, 5.35, 4.99 | 4.1 | 24.35, 24.85, 25.81 | 68.3; 33.6 |
| `search` | 7.6 |  | 3.08, 3.43, 3.44 | 1.83, 1.82, 1.92 | 1.9 | 8.7, 8.7, 9.35 | 22.7; 11.5 |
| `merge` | 7.2 |  | 4.99, 4.98, 6.24 | 3.33, 3.54, 3.39 | 3.8 | 17.48, 17.83, 17.98 | 36.3; 23.6 |
| `clocks` | 7.3 |  | 4.18, 4.28, 5.24 | 2.98, 3.44, 3.38 | 3.7 | 15.96, 16.78, 17.08 | 30; 22.5 |
| `quarters` | 4.6 |  | 1.22, 1.22, 1.37 | 1.37, 1.47, 1.27 | 2.4 | 7.24, 7.65, 7.1 | 8.1; 9.3 |
| `fibonacci` | 0.5 | 3.43, 3.28, 3.78 | 1.77, 1.67, 1.98 | 0.72, 0.97, 0.72 | 11.5 | 2.72, 2.67, 2.73 | 10.4; 3.5 |
| `containers` | 0.9 | 11.22, 10.91, 12.52 | 8.95, 8.4, 10.53 | 2.43, 2.43, 2.39 | 21.6 | 10.56, 11.51, 12.02 | 65.2; 15.3 |
| `fields` | 24.1 | Over 20 | 18.84, 19.2, 22.81 | 9.78, 10, 9.75 | 3.2 | Over 45 | 142.6; 70.9 |
| `traces` | 11.1 | 5.86, 6.15, 6.66 | 3.22, 3.27, 3.91 | 2.06, 2.12, 2.04 | 1.5 | 13.06, 12.92, 12.91 | 22.9; 14.3 |
| `waves` | 15.6 |  | 3.96, 4.05, 4.57 | 3.14, 3.2, 3.24 | 1.7 | 16.07, 17.08, 16.58 | 27.1; 21.2 |
| `refine` | 11.3 |  | 4.09, 4.09, 4.46 | 2.65, 2.9, 2.71 | 1.9 | 15.42, 15.22, 14.78 | 28.6; 18.6 |
| `chiplets` | 11.5 |  | 2.81, 3.1, 3.65 | 2.44, 2.35, 2.29 | 1.6 | 12.91, 13.06, 13.01 | 21.4; 16.2 |
| `diffs` | 8.6 |  | 2.83, 2.65, 3.41 | 2.22, 2.34, 2.27 | 2.1 | 9.81, 10.01, 9.9 | 19.5; 15.9 |
| `lanes` | 12.5 | 8.87, 8.76, 9.57 | 3.99, 3.98, 4.78 | 2.85, 3.08, 2.94 | 1.9 | 17.13, 17.33, 16.83 | 28.7; 20.6 |
| `logs` | 10.8 |  | 3.18, 3.07, 3.8 | 2.34, 2.56, 2.25 | 1.7 | 14.26, 15.93, 14.36 | 22.2; 16.3 |
| `library` | 14.1 | 14.14, 13.84, 15.21 | 6.03, 6.32, 7.31 | 5.82, 5.73, 5.63 | 3.3 | 15.02, 15.02, 14.77 | 45.4; 42.2 |
| `dumps` | 14.7 |  | 3.56, 3.75, 3.89 | 3.15, 3.37, 3.35 | 1.8 | 15.72, 15.72, 15.73 | 25.4; 22.8 |
| `mosaic` | 13.6 |  | 4.25, 4.35, 6.4 | 4.5, 4.41, 4.59 | 2.6 | 14.32, 14.42, 14.27 | 28.7; 24.9 |
| `corners` | 5.1 |  | 3.16, 3.2, 3.97 | 4.29, 2.78, 2.87 | 4.6 | 11.47, 11.97, 11.46 | 21.5; 19.9 |
| `memories` | 23.2 |  | 3.76, 3.56, 4.58 | 2.53, 2.54, 2.08 | 0.9 | 13.26, 13.57, 13.21 | 26.2; 18.5 |
| `copies` | 1.4 |  | 1.53, 1.29, 1.84 | 0.67, 0.82, 0.72 | 4.1 | 1.57, 1.67, 1.43 | 9.4; 3.2 |
| `slices` | 1.2 |  | 1.53, 1.73, 2.13 | 1.17, 1.52, 1.07 | 7.8 | 1.53, 1.63, 1.53 | 6.9; 5.2 |
| `records` | 1.8 |  | 1.22, 1.22, 1.44 | 1.17, 1.18, 1.37 | 5.8 | 4.28, 4.99, 4.44 | 7.9; 7.2 |
| `progress` | 3.4 |  | 6.29, 6.64, 8.75 | 2.83, 2.98, 2.83 | 6.7 | 7.49, 7.29, 7.1 | 13.9; 9.1 |

`quarters` is slower than in 0.6.0, and `mosaic` and `records` gained nothing that shows. `fields` receives 0.8 GB where it received 8.7. `library` receives 5.7 GB in all three releases.
In one run of 0.7.0, `cache_regress` took 21.6 s, or 3.8 times its bound. `coherence_check` and `fault_grade` did not end in 90 s, against bounds of 6 and 5 s.
Beyond its work, a task of 0.6.0 cost 732 µs (724 to 820) in `fibonacci`, and 1,962 µs (1,880 to 2,338) in `containers`.

## Dask, and one core

These ran at the same time, each on cores of its own. The contest is that of `make bench-peers` on 8 nodes of one slot, without its kills and MPI. The two releases took turns.

| | 0.6.0 | Dask beside it | 0.7.0 | Dask beside it |
|---|---|---|---|---|
| The storm, s | 0.60, 0.66, 0.72 | 0.54, 0.61, 0.66 | 0.64, 0.79, 0.72 | 0.54, 0.58, 0.58 |
| The regression, s | 7.82, 7.59, 8.35 | 7.09, 7.66, 8.03 | 6.43, 8.58, 7.66 | 6.29, 8.34, 8.43 |
| Thousands of empty tasks a second | 49, 48, 48 | 1.6, 1.7, 1.6 | 53, 42, 46 | 1.7, 1.6, 1.7 |

The storm's speed over Dask's fell from 0.92 to 0.81. That was not traced.

| Times plain clang's processor time | 0.6.0 | 0.7.0 |
|---|---|---|
| `bench-rtl`, in turn, at a scale of 0.4: the SoC alone | 1.01 (0.94 to 1.03) | 1.01 (0.78 to 1.06) |
| From a list | 1.06 (0.88 to 1.22) | 1.01 (0.80 to 1.57) |
| With `branch_at` | 1.04 (0.90 to 1.15) | 1.30 (0.88 to 1.38) |
| The regression | 1.09 (1.08 to 1.14) | 1.03 (1.03 to 1.11) |
| `bench-overhead`, each release on its own core: long tests, in turn | 1.00 (0.97 to 1.03) | 0.99 (0.95 to 1.01) |
| Long tests, at once with the plain build | 1.03 (1.02 to 1.05) | 0.99 (0.99 to 0.99) |
| Short tests, at once | 1.00 (0.99 to 1.08) | 0.95 (0.95 to 0.96) |
| A loop that only stores: in 16 KiB; in 16 MiB | 2.13; 2.50 | 2.12; 2.59 |

The SoC's runs took only 3 s, and their ranges are too wide to tell the releases apart. The waveforms in [the manual](../docs/performance.md#logs-and-waveforms) cost about twice what 0.5.0's did on another machine.
0.6.0 was not run beside them, so the cause may be the machine or the code.
