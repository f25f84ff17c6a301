# What the fixes of 0.8.0 cost

f1de0823 and ec8fadb3 ran in turn, three times each, on a quiet machine of 32 AMD EPYC cores. Each run was `bench/night/whole_night.py --scale 0.08 --native clang --steps first`, which has four faults, and then two lists of 16 commands through `tine run`.
Each bug's page has the cost of its own fix, where that was measured.

| | f1de0823 | ec8fadb3 |
|---|---|---|
| The night, s | 76.7, 72.0, 76.3 | 75, 73, 73, by the last job's end |
| Checkpoints sent, GB | 1.2, 2.8, 3.6 | 3.8, 4.3, 6.1 |
| The nodes' other work, core-s | 174, 136, 149 | 153, 149, 168 |
| A shell script of many short programs, s | 9.67, 9.33, 9.58 | 9.82, 9.83, 9.64 |
| Python that only computes, s | 3.53, 3.31, 3.62 | 3.60, 4.80, 4.50 |

The night's time is the same. The medians of checkpoints and of Python rose by 54% and 28%. The first was [noise](slow-machines.md#the-rise-in-checkpoint-bytes-was-noise), and the second was not traced.

**The later commit's three nights failed their check,** for two `traces` jobs; all else matched. It had been given the earlier checkout's plain answers for jobs that fork, and each checkout draws those jobs' seeds afresh. So those two answers were not verified there.
