# What a task, a fork and a job cost

**The problem.** A night has about 760,000 tasks of 13 ms, so each 100 µs that a task costs is nearly 1% of it. And a parent
that forks and joins one child at a time managed under 2,000 a second, of the 5,000 wanted.

Figures here are from `perf` and single runs on a 32-core Xeon VM at a load of 20 to 100, unless they say otherwise. Times
there vary by a third, so we went by shares of samples and by counts. The quiet machine's are in
[performance.md](measurements.md#empty-tasks-and-fixed-costs).

The two largest costs have their own entries: [waking another core](sandbox-doorbell.md#staying-on-one-core), and
[looking for writes](paging.md#looking-only-at-pages-that-can-have-been-written). Yet at first they
**raised no rate** but `join_next`'s. Each of the other benchmarks was bound by something else.

## `parallel_for`: the scheduler's lock

Lanes had made visits to the scheduler rare, but each task still cost 5.5 µs under its lock, mostly cache misses in its maps.

| Option | |
|---|---|
| One claim for a whole lane | Would remove the cost, but every rule about loans, backups and recalls is per task. Not built. |
| **A thread that ends a lane leaves it at a desk, and whoever is there reports all** | 2.8 µs a task, with ids compared inline. The maps stay in one cache. |

Combining had failed [before](scheduling.md), with single tasks; a lane is a batch worth handing over. Our first desk woke a
thread for each new lane as it went. Under load it once fell to 17,500 tasks a second, we think because the woken thread
took the desk's core. Waking them only after leaving the desk was quicker in four pairs of runs out of five. A lane also keeps its
sandbox, which used to go back to the pool, and so to another core, after every task.

## `fork`: two wake-ups, then the snapshot

The parent woke a thread for the child, and the child's thread woke the parent. Now the parent's thread runs the child
that it is joining, on the same core: 480 µs became 220. That needs the child not to have been started at the fork.

- *Start it, and steal it back at the join.* Pays for the wake-up every time, and races with it. Not built.
- *Always hold it until the join.* A parent that works beside its child would lose its parallelism.
- **Hold it once eight forks in a row were joined at once** (`engine/quick_joins.h`). After a wrong guess the timer starts the
  child, up to 100 ms late on a lone node, and twice as many are needed next time.

What was left was the snapshot, in four parts.

- Each fork wrote a path of five tree nodes for each region that it had touched. A snapshot now has a head that lists
  up to 32 recent blocks, so most forks write no tree, and a small program never has one for other nodes to fetch.
- The stack and the libraries' data differ from their baseline in many tiny runs, which every later fork and child went
  through again. Where no one needs the exact bytes, an edit covers whole lines; and a block whose edits have been written into
  snapshots for 64 KiB in all is flattened. Storing such a block whole at every fork, as we briefly did, took 720 µs a fork against 180.
- The child's sandbox copied each changed block twice. It now makes only the new recipe's edits, if they hide the old ones.
- A join's answer took a second call to fetch.

The last two together gave 107 µs (91 to 115) against 122 (110 to 159), in three runs each, which is within the noise.

## Messages

A regression of 6,000 tests of about 10 ms on four nodes sent 9,600 messages: a pull and a lease for every 20 ms, and a report
and a receipt at every tick. Leases are now 40 ms, and results wait for the next pull while more tasks are queued. With
messages to one peer also sharing a frame, which came in at the same time, that is 3,000, and the nodes' CPU time fell from 2.6 s to
1.9. The price: a result may reach its parent 50 ms later, and a slot changes hands that much less often.

## A trivial job: the host's choice of curve

A job on a fresh cluster waits for several TLS handshakes in a row, and for its lead to fetch and scan the program. We meant to overlap
those, or to connect small clusters in advance. But 42% of the nodes' time was in OpenSSL, and four fifths of a handshake was not in parsing certificates, as
we had thought, but in agreeing a key. This host's configuration prefers P-384, for which OpenSSL 3.0 has no fast code.

Tine now offers P-256, which is as strong as its keys and its cipher, and then X25519. A handshake's two ends take 1.7 ms, against 4.7 to 8.7. The
first jobs of 16 nodes went from 122 to 92 ms on a quiet machine. A host that keeps OpenSSL's own default never had this cost. The price is that a site
can no longer choose the curve in `openssl.cnf`, just as it could not choose the cipher.

## A short test of a list: `cpuid`

Each test starts the C library, which ran `cpuid` 38 times, and each trapped to the node. Where the leaf is a constant, `tine-ld` now puts the answer in a [detour](outbox.md#no-signal), which leaves 8.
A table in the monitor would have served old programs too, but would still pay for each signal.

Processor milliseconds for each, from `bench/scale/small_jobs.py --jobs 20`; one run, at a load of 100. The short test also flushes 20 lines, so its gain includes the outbox's. We did not time the two apart.

| | Plain | Release 0.3.0 | Now |
|---|---|---|---|
| A short test | 1.45 | 0.89 | 0.43 |
| A job that does nothing, with no cluster | 1.5 | 41 | 38 |
| The same on three nodes, with what they and their etcd use meanwhile | | 159 | 148 |

At 4659980 such a job took 126 to 150 with no cluster. Its profile is now flat: half is the kernel, and loading shared libraries and hashing the program have a tenth each. The cluster's was not profiled.

## Left, or tried in vain

- **Many outstanding forks** cost about 650 µs each. The profile is flat: the parent's tables spread over ever more blocks,
  which it seals twice for each child. Whole lines for the root's edits while forks are open gained nothing measurable, so we dropped that.
- **A child that keeps a string** has a 64 KiB block to itself, far from any other. The parent maps each one to read it, and
  again to free it. Only an allocator that packs siblings together would avoid that.
- **Scanning a program** in turns of 32 functions, so that threads share no cache lines, changed nothing measurable.
