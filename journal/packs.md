# Saving results where they are made

**The problem.** A night is a million tests and about 1 TB of logs. At 4659980 nothing was saved until the root ended. Then the lead read every file from the workers, and every later step worked file by file.

- 60,000 logs of 8 KiB were joined in 6 s, and acknowledged only after 141 to 174 s.
- A worker that restarted took its finished tests' files with it. They ran again, one at a time, as the lead came to each.
- A new lead began from nothing, so an abort just then lost what the last one had shown ([NOG1](bugs/NOG1-an-abort-loses-what-the-last-lead-showed.md)).

The design is in [architecture.md](../docs/architecture.md#a-million-logs-must-not-pass-through-one-node), and the bytes in [formats/run.md](../docs/formats/run.md).

## Options

Only the chosen ones were built, so the others have reasons and no timings.

| Question | Option | Verdict |
|---|---|---|
| What is a pack to a vault? | A new kind of object, with its members in the index | A row for each log again, and a new vault format |
| | **An ordinary file** | Pins, proofs, scrubbing, repair and export needed no change. The price: two runs no longer share a packed file that is the same in both |
| How is it compressed? | Whole | One log would cost 8 MiB to read |
| | Each file alone | Small logs are alike, and gain little alone |
| | **Frames of 256 KiB, and an index at the end** | One log costs the index and a frame or two |
| Who names the packs of an open run? | Its entry in etcd | 125,000 writes a night, and an entry that grows with the run |
| | Nobody; a new lead asks every node | It cannot tell a silent node from one that has nothing, so it cannot know what was shown |
| | **A file on three nodes, which the entry names** | One small write to etcd for each save. A short run that nobody watches makes none |
| Where do they go? | Each pack by its own hash | A run of 100 GB would touch 12,500 triples of nodes |
| | All on the run's three nodes | Three disks take the whole run |
| | **One more set of holders for each 128 MiB, up to 16** | A small run stays on three nodes, and an entry has at most 32 more parts |

On 400 nodes there are 10.6 million triples, so three failures at once lose a given run of 16 sets about once in 600,000 times. [copysets.md](copysets.md) has the figures for a whole cluster.

Passing tests' files are in packs, and parts, of their own. So they can later be dropped by erasing parts from the entry, while verdicts and what a replay needs stay. See [expiring-files.md](expiring-files.md).

A run that leaves the lead sixteen files or fewer stores those as before. A pack would gain nothing there.

## What it gained

All on one host of 32 cores that was very busy (a load of 14 to 110), and one run each unless it says otherwise. So the times are upper bounds, and the ratios are rough.

| | 4659980 | With packs |
|---|---|---|
| 60,000 small logs: from submission to acknowledgement | 141 to 174 s | 8 s, of which 6 s is the tests |
| A worker restarts: finished tests that run again | All of its own | None |
| Twelve rounds of tests with logs, against one round of as many | Each task decoded every earlier name | 4.1 core-seconds against 2.9 |

`make bench-many-logs`, on 8 nodes. Its text compresses only to a half.

| | 60,000 tests, two files of 8 KiB | 2,000 tests, one of 1 MB | Target |
|---|---|---|---|
| From the last join to the acknowledgement, three runs | 3.5 to 4.4 s | 5.9 to 8.1 s | 2 s for the first: **missed** |
| One test's files, three runs | 0.18 to 0.29 s | 0.05 to 0.06 s | 0.3 s: met |
| All files, over a plain write and a sync: with one reader, two runs | 1.53, 1.69 | 6.8, 7.0 | |
| The same with up to six readers, as now | 1.44 | 1.88 | 1.5: **missed** for large files |
| MB that the lead sent and received; the other nodes | 394; 241 to 527 | 631; 498 to 929 | 1% of the bytes: not shown |

These tests take no time, so saving falls behind them, and the wait at the end is that backlog. The lead is also a worker and a holder, so on 8 nodes it moves as much as any other.
One reader spent two fifths of its time waiting for nodes, and the rest copying, hashing and decompressing; hence several.

## On a quiet machine

The program and the steps of `make bench-many-logs`, on a virtual machine of 32 AMD EPYC cores, with 8 nodes of one slot. The commits took turns: medians and ranges of three.
f264ca63 still fetched with one reader. At full size, over three runs, 60,000 tests were acknowledged 2.59 s (2.27 to 2.69) after the last join. With 2,000 files of 1 MB that took 4.74 s, fetching took 11.5 times a plain write, and the lead moved 38% of the bytes.

| 10,000 tests, two files of 8 KiB (164 MB) | 4659980 | f264ca63 |
|---|---|---|
| From the last join to the acknowledgement, s | 29.2 (28.6 to 31.9) | 0.58 (0.55 to 0.63) |
| Fetching all, s | 8.49 (8.36 to 9.50) | 1.51 (1.37 to 1.63) |
| The same, over a plain write and a sync | 7.5 (7.3 to 8.3) | 1.37 (1.32 to 1.48) |
| Fetching one test's files, s | Only by fetching all | 0.055 (0.047 to 0.061) |
| MB that the lead sent and received | 489 (488 to 492) | 102 (98 to 106) |
| The same for the median of the other nodes | 26 (24 to 26) | 40 (40 to 41) |

| 2,000 tests, one file of 1 MB, at f264ca63: MB sent and received in each run | 8 nodes | 32 nodes |
|---|---|---|
| The lead | 753, 751, 882 | 753, 447, 422 |
| The median of the others | 617, 648, 658 | 197, 181, 196 |
| The busiest of the others | 1,031, 751, 758 | 439, 522, 424 |

We expected the lead's share to fall with the number of nodes, towards the target of 1%. On four times the nodes it fell only from 38% to 22%, and the lead was among the busiest in every run.
It may be a holder of many packs, but these counters do not tell leading from holding. So the target is **missed** as measured.

In one run of 60,000 tests, the benchmark's limit of 90 s fell while it was deleting its scratch files, after all figures were taken.

## Why the lead was busy

Counting what it *received* apart from what it sent showed it: the lead was a holder. It is chosen from the first set, and packs went round the sets that were open so far, so the first took a fifth or more.
Nothing passed through it. What it sends is three copies of its own tasks' files, like any worker.

| 1,000 tests with a file of 1 MB, on 16 nodes; one run each | Before | Sets that have the lead are passed over |
|---|---|---|
| MB that the lead received | 220.5 (22%) | 2.2 (0.22%) |
| MB that it sent; the median of the others | 109; 95 | 137; 107 |

The first 16 MiB still go with the record, whoever leads, so that a small run stays on three nodes. To put another node in the lead's place would have made new copysets, so a set is passed over whole.
That alone left the busiest holder with a copy of nearly everything (511 MB). So a set is now opened for each 32 MiB, not 128, and a pack goes to the one whose nodes have been given least.
In two runs the busiest then received 171 and 166 MB, and the lead 6.8 and 6.9 (0.7%), mostly its copy of the first 16 MiB. The wait after the last join fell from 4.1 s to 2.8 and 2.9, on a busier host.

With 60,000 tests in a list, each with two files of 8 KiB, the lead still received 40 MB (4%). That run, at a load of 80, was acknowledged 7.4 s after the list's last test ended, and one test's files took 0.69 s.
A client now also starts each large file on its way to the disk as it writes it. On so busy a host that showed no gain: 1.56 and 2.82 times a plain write, against 1.84 and 2.12.

## Why a list took twice as long to acknowledge

On a quiet machine a list of 60,000 tests was acknowledged 4.9 s after its end, and the same tests forked after 2.4 s. We had blamed the backlog of saving, but a profile of all nodes, in slices of 0.2 s, showed that to be over in a second.
Each test of a list also has a `stdout.log` and a `stderr.log`, so the record names 240,000 files. Each holder decoded it several times in each round, only to learn what to pin, and searched a tree for the place of every name.

Now a holder remembers what its last large record names, a map is decoded without searching, and the lead finds a file's pack in a hash table. The three were measured only together.
These are processor times on a host with a load of 60 to 130, from one run of each on 8 nodes.

| Core-seconds | 75c44e29 | After |
|---|---|---|
| From the workers' last pack to the acknowledgement: the lead | 2.54 | 0.83 |
| The same for the record's two other holders | 1.40, 1.48 | 0.36, 0.38 |
| The client, to fetch one test's files; median and range of three | 0.45 (0.40 to 0.49) | 0.30 (0.27 to 0.30) |

By the clock, that stretch fell from 4.4 s to 2.2. The benchmark, on the same busy host, gave 4.3 s from the last test's end and 0.97 s for one test's files, so **neither target is shown**.
To fetch one log, the client still decodes the whole record (a quarter of its time), and the list and its steps for the summary (three tenths). A record in pages would mend that, but is a new format, and was not built.

The ratio for fetching all was of unlike things: the plain write made half as many files. The benchmark now also times one that makes them all; in that run the ratios were 1.16 and 0.67.
Finding which file systems to sync was up to 9% of the client's processor time, on one thread. It now uses eight; that was not timed by itself.

Private runs add no processor time that we could see. For all files the nodes spent 4.7 core-seconds on the owner, and 4.9 on the administrator, whose reads are not checked. For one test's files the medians of five were 0.23 and 0.19.
By the clock those took 1.04 s (0.91 to 1.35) and 0.76 s (0.64 to 1.42), which so busy a host cannot tell apart.

## An index for the record

| Option | Verdict |
|---|---|
| The names in a file of pages, apart from the record | The cleanest, but it needs a new level, so a cluster gains nothing until its upgrade is finished. Not built |
| To pass over unwanted names while decoding | Still 12 MB to fetch for one log. Not built |
| **An index at the start of the results, with offsets into the record as it is** | An added field, which earlier releases ignore. [formats/catalog.md](../docs/formats/catalog.md#the-index-of-large-results) |

Holders and clients now read only its head and the pages that they want. A list that passed is counted without reading its steps. The root looks for rivals of a test's folder once, and not of each file.
The lead has the workers save their last packs as soon as the root ends, and checks its record while it sends it. These were not timed apart, but the index and the counting alone gave 2.55 s and 0.033 s below.

| 60,000 tests in a list, 8 nodes on one busy host; every run | 0.4.0 | Now | Target |
|---|---|---|---|
| From the last test's end to the acknowledgement, s | 4.88 | 2.77, 3.18 (at a load of 150), 2.31 | 2: **missed**. Forked, 1.98 |
| One test's files, s | 0.429 | 0.067, 0.055, 0.033 | 0.3 |
| All files, over a plain write of the same files | 1.20 | 1.04, 1.30 | 1.5 |
| The same, if the plain write leaves out the empty ones | 1.77 | 1.67, 1.58 | |

What is left after the last test still grows with the run.

- About 1 s is the lead's: the root's result is encoded and decoded, and the record built, encoded and checked. The output hash spans all names, so some of that must stay.
- 0.7 to 0.9 s is the holders reading every pack back as the run is settled: 1.6 GB, from the one disk that these nodes share. To count an earlier reading as recent for longer would meet the target in so short a run,
  and gain nothing in a real one, so [that rule](what-counts-as-a-copy.md) stays.
- Up to 0.5 s is the workers' last packs.

For a list with failures, `wait --only` still reads the list and its steps, for the summary. A failed job without a list, a run whose files have expired, and `logs` still read the whole record.

## What went wrong on the way

- **A result from a pack is not one that was computed here.** A node that had restarted was taken for the overseer of a restored task's children, of which it knew nothing, and the job stood still. Seed 50 of the node sweep found it.
- **Packs of an open run looked like a misplaced disk.** The collector kept them for as long as any of the run's holders was away. Seed 20 of the large sweep found it.
- **A full vault could wedge.** Deleting gave up the vault's reserve, a waiting writer took all of that room, and the next deletion had none. The fault was old, but packs made 4 runs of 7 hit it. The reserve is now made again at once.
- **A test filled the disk.** It relied on children's huge sparse files being slow to save. In packs they were saved at once, and then written out in full by the client.
- **Showing stale text between leads** was tried, and dropped: `logs` would have passed off an old prefix as the present one. It waits, or says to try again.
- **A second reader found three losses**, each now with a test. An import moved all packs into the record's group, so it no longer matched its own run and could not mend it.
  An abort that fell while etcd was away used up its three tries, and kept nothing. And an abort for too much text skipped the children's files.

## What is left

- The job's stdout and stderr still pass through the lead, uncompressed, since `output_hash` hashes each stream whole.
- A pin rewrites the run's manifest on that holder. With tests that end far apart, a run has many tiny packs, and that cost grows with their number.
- The input log ([NNI2](bugs/NNI2-a-full-disk-aborts-jobs-under-way.md)) and the witness ([NX7](bugs/NX7-proposal-on-one-disk.md)) were expected to go with the old design. Neither is on this path. Both remain.
