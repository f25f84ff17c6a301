# Ranking tests by coverage

**The problem.** To rank 12 seeds, a user fetched 101 MB, ran `verilator_coverage --rank`, and wrote a list by hand.

## Which tests

It is set cover. Tests that alone have some point are taken first. The rest are chosen greedily, any that has become needless is dropped, and a branch-and-bound search then looks for fewer. Its limit is a count of work, so one run always gives one list.

Tests kept, summed over ten random cases of 500 points, each of which a test has with a chance of 1/2, 1/4 or 1/8:

| Tests | Without the search | With it | Proved fewest | Processor time of each |
|---|---|---|---|---|
| 12 | 120 | 120 | 10 of 10 | Under 0.01 s |
| 40 | 190 | 175 | 10 of 10 | 0.01 s |
| 100 | 160 | 144 | 0 | 3.7 s |
| 1,000 | 125 | 122 | 0 | 4.0 s |

For 400 generated tests of 50,000 points, 4.2 MB each, on a loaded host and once: `tine coverage --rank` kept 212 in 7.9 s of processor time and 113 MB. `verilator_coverage --rank` kept 230 in 47 s and 21 MB, from files that had been fetched.

The counts that a test saves for [the sum](coverage.md) are not in the record, so ranking reads each whole file.

## What is written

| Form | Verdict |
|---|---|
| A copy of the saved list, with its files | The saved list has no paths, so the copy would freeze each firmware image |
| `include` of the list, with `seeds = [N]` | That renames each test, and a test's entropy goes by its name |
| **`from`, the run's seed, and a seed for each name** | Chosen. It is a choice of tests, as `--failed-in` is |

A run keeps only a digest of its list's path, so `--rank` must be told where that is.

## The page

`tine dashboard` works the coverage out, with its user's credential. A large design's sum takes tens of megabytes, twice, which a node would take from its tasks.
