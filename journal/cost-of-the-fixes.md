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

| Bench | 0.5.0 | ce2a1655 |
|---|---|---|
| The SoC, alone | 1.021, 1.026, 1.025 | 1.032, 1.044, 1.031 |
| The SoC, branched | 1.036, 1.045, 1.035 | 1.047, 1.056, 1.041 |
| The example's regression | 1.011, 1.004, 1.012 | 1.094, 1.103, 1.095 |
| Their geometric mean, alone | 1.016, 1.015, 1.019 | 1.063, 1.073, 1.063 |

So the goal of 1.05 is missed. The likely cause, from reading and not from a profile, is the work at each evaluation in `guest/simulated_time.cc`, which finds the right context's time (25473c9d). A small model feels that most.

An earlier comparison, with a242e6bf, gave 1.033, 1.014 and 1.050 against 1.085, 1.076 and 1.157 for the regression; and 1.022, 1.026 and 1.025 against 1.026, 1.032 and 1.060 for the SoC. Its last run waited 57 s for its host's processors.
