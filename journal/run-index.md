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
