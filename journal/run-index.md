# An index of the runs, and restarts that rewrite nothing

**The problem.** Repair once lost an acknowledged run because it fell behind ([NOA1](bugs/NOA1-repair-falls-behind.md)), and after the fixes in [repair.md](repair.md) it still passed its 60 s on a starved host.
Nobody had traced why. `bench/scale/stored_runs.py` seeds runs directly, and showed it in three minutes. With 18,000 runs on nine nodes, at 4659980:

- **One restart, which lost nothing, rewrote 10,812 entries** and cost 42 processor seconds. Each holder read its files back, and saved each manifest twice. The checker restarts a node every few seconds, so with 4,000 runs that is several cores for ever; a starved host has not got them.
- **Each steward listed its whole shard every 1.5 s** while anything was to be repaired, and each `cluster status` listed everything, at 0.15 processor ms a run. That is where etcd's time went, and repair's writes waited behind it.
- While a restarted node's copies waited to be proved, they did not count. So runs were reported short that were not.

## Where to keep an index

The options were weighed by argument; only the last was built.

| How | Verdict |
|---|---|
| Keys in etcd, by holder and by time | A run can have 200 holders, and a transaction 128 operations. It makes seven keys of one, needs a migration and an auditor of its own, and `status` would still read every run of a dead node |
| One record for each shared part | It ends the rewriting of a program's runs when a holder of it is lost. But pins are by run, so it needs counted references between records, and a new way to lose data. A night's program has 900 runs, which is a second of repair |
| Each holder finds in its own vault what it shared with the lost node | No index to build. But a holder's copy of an entry may be stale, and nobody would notice a run that all its holders have lost |
| In memory, following a watch | A watch is believed from one member, and begins with one unpaged listing |
| In memory, with a stamp for each 256th of a shard | To repair 1% of the runs touches every stamp |
| **In memory, following a log of changes that is written with the entries** | Chosen |

The log is one more key in each transaction. It is read like any other, so an answer from the index takes in every earlier write, is confirmed by two members, and ends with its era. Nothing else is stored:
an old cluster needs no migration, and a power cut has nothing to spoil. A gap or a wrong byte in the log, or a new era, costs one listing. A slow audit, of 500 entries in 30 s, finds entries that rot where they lie.
The index only says which entries to read. Nothing is let go, purged or written on its word.

The price is the listing when a node comes into line for a shard. So three nodes keep each index, and a steward that is still listing asks its deputy to repair meanwhile.

## A restart

| How | Verdict |
|---|---|
| The node says once, in etcd, that its new life stands for the old | A lead's write that credits the old life can land after the check |
| A counter in the vault, to tell an old disk at once | It must be in etcd before each copy counts: one more write for each acknowledgement |
| **The index asks the node about each run, and remembers the answer** | Chosen |

The node looks for the manifest, compares it with a digest of the entry, and finds every file pinned and whole by its index, after one look at the sizes of its packs. An empty disk, an old one and a lost pack all fail that.
Until it has answered, its copies do not count. Rot that came while it was down is found by the scrubber, as it is while it is up. That is a change: a restart used to be a scrub, at the worst moment.

We first overlooked that two rules of the collector waited for the rewriting: a spare copy stayed while every holder had restarted since its proof. It now asks those holders itself.

## Measured

By `make bench-stored-runs`: nine nodes on one host of 32 cores, at a load of 50 to 120, once each. Seconds, with the processor seconds of all nodes and etcd in brackets.
The last column is from before a holder remembered its answers.

| | 18,000 runs at 4659980 | 18,000 now | 330,000 |
|---|---|---|---|
| `ls` of one night | 1.79 (2.4) | 0.64 (1.3) | 0.28 (1.0) |
| `cluster status` | 1.89 (2.7) | 0.28 (0.7) | 0.07 (0.2) |
| A killed node starts, until it is ready | 0.58 | 0.43 | 16.6 |
| The same, until no run is short | 18.1 (42) | 1.3 (2.6) | 97 (625) |
| Entries rewritten for that | 10,812 | 0 | 4,019, since it was away for longer than its lease |
| All nodes start, until no run is short | 46 (169) | 6.5 (26) | 194 (1,578) |
| A node is destroyed, until no run is short; 8 s are to notice | 24 (94), for 7,292 runs | 24 (93), for 9,053 | Stopped after a quarter of 172,797, at 550 a second |

The first version of the index, alone, brought that restart to 3.2 s (9.4). Then the holder stopped looking up each file, and answered the second and third node from memory, which gave the rest.
The three nodes whose memory we looked at, amid the repair of 330,000 runs, had peaked at 200 to 380 MiB.

**What went wrong at 330,000.** At the first try `status` stayed `unknown`. Seeding had left 6,000 records in each log, a steward that was still listing did not trim it, and every poll read all of it, one after another. Callers that wait now share one reading,
and a search fails at once during a long listing. Every node also reviewed its whole vault against etcd as it started; that now goes at 1,000 runs a round. We made these changes together, and cannot say what each gave.

**Still weak.**

- On nine nodes, each holds part of 180,000 runs; on 400 it would be some 5,000, which is fewer than in the middle column. The check of its index, below,
  the presence check, and the paced review after it all grow with what that one node holds.
- To move a small run costs 10 processor ms, far more than to copy its kilobyte: a write to etcd, and a manifest twice over on each of up to six holders. The profile is flat, over SQLite's page checksums and etcd's JSON.
  To ask only the holders of the part that moves might save a quarter. So repair grows with what was lost, but for tiny runs it is not within twice the time of copying them.
- After etcd has gone back, every run is still put back and proved again.
- Expiry and `ls --since` scan the index in memory, which is a few milliseconds for a shard.

## Checking the index at a start

Those 16.6 s were SQLite's integrity check. It cannot be dropped: an index that disagrees with itself could have live blobs freed, or runs acknowledged onto it.
We took it for the price of reading the file. But it looks each row up in indexes that are in another order, and with a cache of 2 MB each lookup read a page and hashed it again.

| One node's index of 556 MB, on a busy host | Processor seconds in all | On the longest thread |
|---|---|---|
| One check, as it was | 16.9 | 16.9 |
| With a cache of an eighth of the file | 6.4 | 6.4 |
| **That, for each table on a thread of its own, beside a `quick_check` of the whole** | 8.6 | 2.3 |

With 330,000 runs on nine nodes, a killed node was then ready in 5.5 and 5.2 s, at a load of 74 on 32 cores.
The checks are the same, and still end before the node says anything. The caches are freed by then; while they last they can take over a third of the index's size, and at most 256 MiB for each of six tables.

Two options would not grow with the vault, and were not built. To check in the background would acknowledge runs onto an index that may be broken. To seal the pages' checksums at each commit,
and skip the check if the seal matches, would miss what bad memory had SQLite write, and would not help after a power cut.
