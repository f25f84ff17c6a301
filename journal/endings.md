# One path for every way that a test is stopped

## The problem

A test that ends by itself is saved by its node, in a pack, on three disks. A test that was stopped left a *parting look* in the memory of its lead, cut to a few MiB, and only some endings took that look.
Testers lost running tests' logs to a silent lead, a full lead, a lead that died, a short stall, a signal to every process, and to any abort that was no cancel
([L3002](bugs/L3002-running-tests-lose-their-logs-at-a-cancel.md), [L3003](bugs/L3003-a-cancel-drops-text-that-was-shown.md)).

## Who keeps what a stopped test leaves

These were weighed by reading. Only the last was built.

| Option | Why, or why not |
|---|---|
| The old lead passes its looks to the next | It does nothing for a lead that dies |
| The lead saves them with the run's progress | That goes through its own disk, which may be the full one. Every running test's waveform would pass through one node |
| **The test's node keeps them, and packs the files** | Built, as `StoppedTests`. Any lead that asks gets the same answer, so a look can be repeated though it ends a command |

There are two looks. The first is small, needs no disk, and is what the test leaves if all else fails. Only if that was partial does the node write all the files to its cache, and hand them to the `PackSaver` as it does a test's own.
So an ordinary cancel costs nothing more. Without a cluster, the record is written from that cache.

The scheduler also stops tests for its own reasons, among them an abort that no lead has prepared. So the engine takes a small look before it stops any test's attempt, and waits up to 250 ms for it.
To read the task's memory after the stop was the other option. Its process is then dead, and its pager may be in the middle of a fault.

## A cancel of one test

Its result is a function of one entry of the input log, so that `--input-log` and a replay give the same hash. If that entry named files in a pack, a rerun in another run or home could not make them.
So the entry still has the bytes. All that was shown is now among them, compressed. What nobody had read is still cut to 4 MiB, and that part of L3003 is open.

## A test that has ended

Judging can take minutes, so the judge answers looks between chunks. From then until the lead has the result, nobody can answer, and the lead took that for a test with no files ([L3550](bugs/L3550-a-test-that-is-stopped-while-it-is-judged-loses-its-files.md)).

| Option | Why, or why not |
|---|---|
| The lead waits whenever a look finds nothing | It cannot tell that from a test that is queued on a worker, so most aborts would wait |
| The node keeps each result's files for a look | That costs every test something, and still loses the verdict |
| **The node notes which tests have just ended** | Built. A parting look gets a view with no name, and the lead waits for that result |

## Fewer than three disks

An abort used to make do with any number of holders, so that a cancel always ended. Two rules were possible.

| Rule | Cost |
|---|---|
| Always wait for three | On three nodes with one down, no job that has shown anything could be cancelled and fetched |
| Wait for three, unless one node is away | Built first. On three nodes with one full disk, neither a cancel nor a `--timeout` ended a job that waited for room, and three fault tests failed |
| **The same, but one full node of three is excused too** | Kept. The run then has two copies, and counts as short until repair adds the third. That part of L3001 is open |

## Repair of a run that waits

Repair by the stewards would have to understand packs that no entry names. Instead a waiting lead runs the same `ProgressKeeper` that it would if it were computing, with a snapshot that never changes.
The entry now names the lives in which the holders proved their copies, so that `runs_short_of_copies` counts such a run.

## What was not done

`Supervisor` and `Computation` are still two classes. All that they do about stopped tests is in `RunningTests`, which both use.
