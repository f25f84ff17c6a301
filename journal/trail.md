# What a saved run keeps

**The problem.** In a run of three rounds, 60,000 tasks, 20 core-minutes and 1 GB of state, gdb must stop in a task of
the last round within 10 s and 2% of the job's CPU time, and `peek` and `blame` must answer within 2 s. Yet the night is
judged by when its last job is acknowledged, so keeping things must cost next to nothing.

All figures were measured on one 32-core VM that other work kept at a load of 45 to 100, so wall times are pessimistic.

**Options.**

- *Keep nothing.* Every blob's `Ref` names the task that makes it, so this works, and it is what happens when a trail is
  lost. At a tenth of the benchmark's size, `peek` took up to 23 s, `blame` 56 s and reaching a task of the last round
  15 s; the worst of each cost 95% to 107% of the job's CPU time.
- *Keep only the root's journal.* That is enough for `blame`, and for the regression, whose state is small. But each task
  of the benchmark reads 16 rows of the round before, so one task rests on hundreds. Not measured by itself.
- *Keep the journal, and the snapshots that are cheap against the work behind them.* Chosen.
- *Keep every blob.* A merge storm would write its 50 GB to one disk. Not built.

**When to write it.** The first plan was after the acknowledgement. But then a run outlives its own result, a standalone
run needs a process that stays behind, and whoever stops a cluster on seeing the result loses the trail. A snapshot is
known when its round *starts*, so it can be fetched and written during that round, by a thread that the root never waits
for. At the end there is only the journal's tail, and pinning. That thread took 0.14% of a regression's CPU samples, and
0.38% of the benchmark's (`perf`, one run each).

**The budget.** 4 MiB for each core-second is what lets the benchmark keep its rounds, with some to spare: they cost
2.2 MB a core-second, since an edit of more than half a block carries all of it. The night's data-heavy jobs make 20 MB
a core-second, and so move no data for their trails. Blobs are taken a whole round at a time, because half a snapshot
saves little when tasks read at random. Under 8 core-seconds nothing is kept, which spares most of a night's jobs a sync.

**Results.** `make bench-replay ARGS="--nodes 8 --slots 4 --cases trail"`, run once: 21.4 core-minutes, 1,080 MB of
state, **2,839 MB kept**. Before each command the cluster was restarted and its files dropped from the page cache.

| | Median | Worst | Of the job's CPU time, at most |
|---|---|---|---|
| `peek` at the row just joined (5 steps) | 1.12 s | 1.37 s | 0.11% |
| `peek` at a reduction (3) | 0.92 s | 0.92 s | 0.08% |
| `blame` (2) | 0.97 s | 1.02 s | 0.08% |
| gdb at a breakpoint in a task of the last round (3) | 1.07 s | 1.22 s | 0.11% |
| gdb after a step of the last round (1) | 2.48 s | | 0.20% |

**A wrong guess.** We expected a journal to be some 200 bytes a task, and so gave it no index: a command reads all of it.
The regression's trail is 2 to 4 KB a task, because each test's scattered additions to the coverage travel in its
result. At 60,000 tests and 118 MB, `peek` took 1.4 to 2.1 s. Splitting the journal by address would cure that. zstd
made an export of such a run 5.5 times smaller, but at 5 ms a MB, which is more than the whole thread spends now.

Timing that again showed something worse. `peek` at the whole of `coverage`, 29,000 joins into a `join_all`, took 52 s:
the value is formatted a number at a time, and each read summed every child so far. Reading ahead brought it to 1.1 s,
against 1.0 s at step 100 (no cluster, at a load of about 20).

**Where the rest is made again.** In the client's process, because gdb needs the task there anyway, and because the
engine knows a task's spec only while its run is led. Each task is executed once, and pauses at its next fork or join
when nobody waits for it, so reaching a task of the first round never runs the second. Children are started ahead only
in the order in which the record joined them; so one that never ends, and was never joined, is never started.

**When that is too much.** A laptop is no cluster, and "keep nothing" above is what it would face.

- *Send single tasks to the cluster.* The least work, but the engine would need a second way to start a run, from specs
  and results that it did not make, and a task of the last round rests on most of the earlier ones anyway. Not built.
- *Hold a rerun open, and read its blobs where they lie.* No copying, but gdb would tie up the nodes' memory for as long
  as someone sits at it, and the next command would start over. Not built.
- *Rerun the job up to the fork or step, and keep its trail.* Chosen: it is an ordinary run, so faults, sharing and
  collection are already seen to. What is new is where it stops, and that the run's entry names it.

Whether it is needed cannot be told from the trail: `peek` at a sum needs only the journal, and at one row perhaps one
task. So a command first tries by itself with a ration of tasks, which wastes about a core-second if it fails, or two if
there is an older excerpt to try. gdb cannot be started twice, so `debug` instead counts the tasks behind the missing
parts of the snapshot. That is pessimistic for a task that reads little of it.

The benchmark's program at a tenth of its size (127 core-seconds, 33 s) with `--trail 0`, on 5 nodes of one slot; each
command once, in this order, with warm caches:

| | Wall | Client's CPU | Cluster's tasks | Kept |
|---|---|---|---|---|
| gdb in a task of the first round | 0.5 s | 0.4 s | none | |
| gdb in a task of the last round | 21.8 s | 1.7 s | 84 s | 270 MiB |
| gdb in another | 0.5 s | 0.4 s | none | |
| `peek` at a row in the second round | 0.1 s | 0.1 s | none | |
| `peek` at all the state in the middle of the last round | 33.4 s | 4.4 s | 106 s | 338 MiB |
| gdb after an earlier step of that round | 0.6 s | 1.1 s | none | |

**Memory after a step** could have come from running the root up to it. That repeats the root's own work, and in the
middle of a `join_all` the reductions have not reached memory. So it is put together from events instead, walking a
block's edits backwards and fetching only those that show in the bytes asked for.

**A bug that the fault test found.** The trail was first read through the same source as the run's other files. When
that learned to wait for absent holders, a lost trail made `peek` wait, and then give the whole cluster up. The trail
now has a source of its own, which asks its one node once.

**Known costs.** If a node is lost, the trail's reads can have a block made again that the run itself would never have
read. Only the first 8 GiB of a run of many rounds are kept, where every few rounds would serve better.
An excerpt starts from the beginning even if an older one, or the trail, has the first rounds. Two people who need
different excerpts of one run at once take each other's away, and the loser's host does the work.
