# What the fixes of 0.6.0 cost

Each figure compares release 0.5.0 (1f509984) with a later commit. The two ran in turn, three times each, on 32 cores that did nothing else. Each bug's page has its own cost, which is mostly not measured.

## A faulted night

`make real-night ARGS="--faults steady --scale 0.05 --steps first second"`.

Each night has 49 jobs and two faults. All 1,223 tests wrote the right bytes in every run.

| | 0.5.0 | b6a6a58f |
|---|---|---|
| First night, seconds | 39.6, 37.3, 36.8 | 36.2, 38.8, 35.4 |
| Its efficiency | 0.951, 0.926, 0.912 | 0.902, 0.861, 0.772 |
| Its checkpoints, GB sent | 2.1, 2.3, 2.4 | 3.6, 5.1, 5.3 |
| Second night, seconds | 35.3, 32.6, 32.1 | 34.9, 32.4, 32.6 |
| Its efficiency | 1.010, 0.969, 0.947 | 0.913, 0.931, 0.873 |

The times show no cost. Efficiency is lower in every pair, and under the goal of 0.90 in three nights of six. It rests on an estimate of the native work, scaled by a sample of the host's speed that ranged from 0.96 to 1.30, so it is the noisier figure.
But 0.5.0 had the busier host in each pair, so a cost of a few percent is not ruled out. Nobody has traced why a first night sends twice as many bytes of checkpoints.

An earlier comparison, with df30ece9, gave 0.850, 0.908 and 0.920 against 0.884, 0.859 and 0.791 for the first night; and 1.034, 1.023 and 1.063 against 1.125, 0.963 and 1.047 for the second.

## Benches

`make bench-rtl ARGS="--repeats 2"`: processor time over a plain build's.

| Bench | 0.5.0 | a242e6bf |
|---|---|---|
| The SoC, alone | 1.022, 1.026, 1.025 | 1.026, 1.032, 1.060 |
| The SoC, branched | 1.038, 1.038, 1.040 | 1.042, 1.047, 1.075 |
| The example's regression | 1.033, 1.014, 1.050 | 1.085, 1.076, 1.157 |

The last run of a242e6bf waited 57 s for its host's processors, and the others at most 2 s. That commit [followed seeds](seed-origins.md), which has been undone.
