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
| **The test's node keeps them, and packs the files** | Built, as `TestsOnNode`. Any lead that asks gets the same answer, so a look can be repeated though it ends a command |

A parting look gives the hashes of all the files, and a few MiB of their bytes, which need no disk and are what the test leaves if all else fails. Only if those are not all does the node hand the files to the `PackSaver`, as it does a test's own.
So an ordinary cancel costs nothing more. Without a cluster, the record is written from the cache.

## An attempt leaves its files on its way out

The scheduler, the memory budget, the disk and a dying tool all stop tests too, and the run may be aborted before another attempt has come as far.

| Option | Why, or why not |
|---|---|
| Take a look of 256 KiB before each stop, and keep the last 32 | Built first, at 56e2a1e5. Each kind of stop needed its own call and its own wait, and five bugs stayed open: L3003, L3540, L3611, L3761 and W3547 |
| Take a whole look before each stop | A test that fails for its memory has already failed when anybody knows |
| **The attempt seals its files wherever it returns an error** | Built. There is one such place for a bench and one for a command, so no kind of stop can miss it |

Sealing is cheap, since all but a file's last chunks are blobs already. So nothing needs a cap, and the node keeps only hashes. Four things had to be true for it.

- **The process must be alive.** A stop no longer kills a test at once. A bench ends at its next interruption, and a command as if it had timed out, which makes its kernel hand over its files. After 4 s either is killed.
- **Memory must be readable after any failure.** `Pager::Abandon` makes reads map and evict nothing. A slot whose load failed is passed over.
- **No write may be half made.** An outbox that was being emptied is laid over the files again, from the sizes before. A write that fails leaves no zeros at a file's end.
- **Its blobs must stay.** A test that fills the disk used to lose them all at once. Now the others wait while it leaves, and its files are spared up to an eighth of what it had spilled.

Of two attempts, the one with more text is kept, and then the one with more bytes. So a file that a later attempt has cut shorter, with no more text, is kept as the earlier attempt had it.

## A cancel of one test

Its result is a function of one entry of the input log, so that `--input-log` and a replay give the same hash. That entry had the bytes, which stayed in the lead's memory ([H3301](bugs/H3301-cancelling-tests-aborts-their-list.md)).

| Option | Why, or why not |
|---|---|
| Leave the files out of the result and the hash | A rerun would lack them, and records would have two kinds of file |
| Put the bytes back into the log that a rerun is given | A run with a large waveform could not be replayed |
| The entry names a pack of the test's node | The second try could read it only on the lead, and a run without a cluster would need another way |
| **The entry names files that are saved with the run's progress** | Built. The second try reads them as it does an input, so its result is packed as any other is. A rerun has them among its job's files |

The lead merges them with what was shown, by the code that does so at an abort, and saves them before it decides. A rerun on a cluster may name only its job's own files, since the log is its user's to write.
Below level 11 the entry still has the bytes, because a node of 0.7.0 may make the result.

## What it costs

`tine cancel --task` of a bench that nobody had read, in seconds by the clock. There were three runs of each, old and new at the same moment, at a load of about 70 on 32 cores.

| Its log | Before, which kept 4 MiB at most | After |
|---|---|---|
| 700 bytes, no cluster | 0.30 to 0.34 | 0.33 to 0.39 |
| 700 bytes, three nodes | 0.28 to 0.29 | 0.37 to 0.78 |
| 99 MB, no cluster | 0.37 to 0.38 | 8.6 to 9.7 |
| 99 MB, three nodes | 0.5 to 3.0 | 1.1 to 2.8 |

Without a cluster each chunk is a file, and those were synced one at a time. They are now synced 64 at a time, and three more runs of the third row took 0.9 to 2.8 s.
Tests that end by themselves pay nothing that shows: 5,000 tiny ones took 1.25 to 1.43 s of processor time before, and 1.28 to 1.40 s after, in four runs of each.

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
