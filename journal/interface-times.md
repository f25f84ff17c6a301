# Commands that grew faster than their input

No benchmark asked every command and page the same questions at two sizes. `make bench-interfaces` now does, along sixteen axes, and
[docs/interface-times.md](../docs/interface-times.md) has its tables. It found no wrong answer, crash or hang. It found three commands that grew faster than their input, and one waste.

Each figure below is processor time without a cluster, on a loaded 32-core host. The two builds took turns on the same saved runs, three times each, and the range is given.
Their output was the same byte for byte.

| Change | Measured by | Before | After |
|---|---|---|---|
| Each waiver is compiled once, and looked up once for a section | `ls` of two runs of 300 tests with 500 waivers | 1.60 to 1.66 s | 0.07 to 0.08 s |
| A night lists the earlier runs once | `coverage --night`, for 200 runs among 2,800 | 4.8 to 5.6 s | 0.16 to 0.18 s |
| The same, with a little from the last row | `wait --night --junit`, likewise | 5.6 to 6.0 s | 0.36 to 0.43 s |
| The ranking prunes before it sorts, and allocates no set for each count | `coverage --rank` of 5,000 tests and 20 points | 3.1 to 3.4 s | 0.47 to 0.63 s |
| JUnit passes ASCII through | `wait --junit` of 2,000 failures | 0.29 to 0.33 s | 0.18 to 0.23 s |

## Waivers

Each thread kept 64 compiled expressions, and emptied them all when it had more. A failure is tried against its waivers in order, so with 65 waivers for `*` none was ever used twice. Every command that reads
verdicts paid for that, and so did the node that judged the tests: ten times the waivers took up to 120 times as long.

A larger cache for each thread would have been multiplied by a node's threads. So that cache is gone, and the process has one, of up to 2,048 expressions, or fewer on a node of under 2 GiB.
With 500 waivers, `tine ls` took 2 MB more. A node of 128 MiB keeps 128, and is as slow as before with more than that.

The search for unneeded waivers also copied three strings for each pair of a test and a waiver. The two changes were measured only together.

## A listing for each run

`wait --night` and `coverage --night` asked for each run's predecessor by itself. Without a cluster a listing reads every saved run, and on one it scans every node's index. So the cost was
the night's runs times all the runs that are kept. Two nights of 200 runs hid this, as did 210 nights of two; it took a profile, and then an axis with both. `ls` already asked once.
Only the search past an aborted run still lists again.

## The ranking

Its search stops after a fixed amount of work, so that its choice is always the same. That work counts words of sets, but with many tests of few points the time went into sorting each branch's gains,
though most branches then ended at once. The largest gain alone now decides that. The same branches are visited, so the choice has not changed.

## What was left

- **Fetching over existing files** takes three to four times as long as into an empty folder. Leaving out the early write-back, and seeding the drafts' names once, gained nothing: 1.2 s for 6,000 files either way.
  The time is the file system's, for a rename over each file and the inode that it frees. Writing in place would let a kill leave half a file.
- **Thousands of small inputs on a cluster** cost about 1 ms each in every run, even when they are stored already. Two fifths of that is reading each back from each holder's disk, and a quarter is pinning it. Batching
  those would change the code that decides when a run is acknowledged, so it was not tried.
- **`replay --task` of a late test in a short run** runs the tests before it. That looked like a fault, but a run of under 8 core-seconds keeps no trail, which bounds the cost.
- **`ls`** takes about 4 ms for each failed run of 300 tests. Its profile is flat: a quarter each for the manifests, the verdicts and the signatures.
