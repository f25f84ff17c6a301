# One boot for all tests

**The problem.** Tests of a core often spend most of their time in the same reset and boot. Forking after it is easy: the root is a process, and each test goes on as after `fork(2)`.
The danger is silence. VeeR EL2 loads `program.hex` at time 0, so each test would run the top's program, and pass under its own name.

The rule: record each question that the boot asks about its arguments and files, ask them again in each test, and refuse it if an answer differs. The record is in the guest's
own memory, so snapshots, checkpoints and replays need nothing more.

## Arguments

Verilator answers plusargs in one function, from a vector. The pass reports the prefix asked for, and that vector's address. Calling `commandArgs` again was the other way to give it
the test's, but that repeats each `+verilator+` option, undoing what the bench has set since, and drops arguments that the bench added.

A C++ `main` can also read them itself.

| Option | Verdict |
|---|---|
| Assume that it does not | `--load=prog.elf` would be ignored in silence |
| Protect the page that has `argv` | Misses `if (argc > 1)`, which reads no memory |
| **The pass reports each use of `main`'s two parameters** | Chosen. Handing them to `commandArgs`, also through functions of the same file, and `argv[0]`, are no reads. The same call gives `main` the test's values after the branch |

It is coarse: a `main` that looks for `+trace` has read them all. That would refuse every list with `+verilator+seed+{seed}` on such a bench, and on UVM with DPI. So that one argument counts as Verilator's,
unless the bench's code has a string that names it. A bench that takes its seed from that argument by position alone is missed.

## Random numbers

Verilator's are [mixed as they are drawn](reseeding.md), and the C library's are seeded again. For the engines of `<random>`:

| Option | Verdict |
|---|---|
| Mix each draw | Not built. Every program would pay at each draw, and reference data from a fixed seed would change |
| **Refuse if one was given a computed seed** | Chosen. With a constant seed, lone runs are alike too |

Nothing can find an LFSR that was seeded from `$urandom`, or a configuration that was drawn at time 0. But if a test has several seeds, the boot drew, and the test neither drew nor read its seed, then all its
seeds were one simulation, and it is refused as it ends. A bench that has both such a generator and later draws is missed. Initial values do not count as draws, or `randReset(2)` alone would refuse a bench.

## What it gains

VeeR EL2 with coverage, unchanged, on Verilator 5.052: eight seeds of Dhrystone, which ends at 370 ns. One run each, on a host with a load of 50.

| | No branch | `branch_at` 185 ns |
|---|---|---|
| Processor time of each test | 27 to 28 s | 13 to 14 s |
| The job, on four slots | 63 s | 45 s |

So each test saves the boot's share, a half. The job saves less, since the boot runs alone first. The logs were equal but for the wall time, and so were the sums of coverage.
A test with another `program.hex`, and one with another `+iterations=`, were refused.

**What is left.** Each test copies the files that the boot made, so a large waveform of the boot costs each test its size.
