# Children that are never joined, and other ways past the budget

"A child that is never joined has no effect." But one that polled the clock filled the input log, and the job was aborted with two
slots and `ok` with one. An attempt's own errors already wait for its join. What did not are the things that a run shares and never
gives back: the log, the spill file, and the memory of forks and results. Before the change, a hog of the log, of files, of text or of
disk aborted the job in `tests/bounds/test_limits.py`. Hogs of forks and of scattered memory were too slow to, in the test's three seconds.

| Option | Verdict |
|---|---|
| At the limit, stop the attempts that nobody waits for, and give back what they took | The log is append-only on three disks, and blobs are shared by hash. There is little to give back |
| A quota for each such attempt | A million small children pass it together |
| Hold back all but the one chain of tasks that the root waits for | It would make a large `parallel_for` serial |
| **While the run is short of anything, hold back every task that is not part of a join under way** | Chosen |

A task is *awaited* if it is the root or a remake, or if an awaited parent has begun a join that includes it. Owners say so in the receipts
that they already send. The attempt asks only when the run is short, so the usual cost is a few loads at each fault or call. No answer depends on
any of it.

We first held tasks back when five eighths of the node were firm. On a node of 64 MiB that left too little for the awaited tasks' sandboxes,
and one run of the test was still aborted. It is now a quarter for the run, or an eighth when the node is half full.

**The price.** Children that are joined one at a time run one at a time on a node where their run is that large. And not all that a hog took before it was held back
is given back, so a job that needs nearly all of a node may still be aborted because of it ([K51](bugs/K51-hog-that-is-never-joined.md)).

## The budget

- **Names.** 27 back references in a symbol spelt out to 1.26 GB in the report's run; the same program now peaks at 19 MB. A lower bound on
  back references would have left ordinary template names mangled. So we use the demangler's callback, and leave it at 200 bytes. Its search for
  parameter packs prints nothing and cannot be left, so names that may have packs get 20 references rather than 30.
- **Reducers.** A floating-point reducer made a block for each of its place's, without asking the budget: 2.07 GB on a node of 128 MiB in the
  report's run, and 123 MB now. The job is still aborted, since the totals are not spilled.

## Suspicions from reading

| Where | Finding |
|---|---|
| `Arena::Take` | True: a frame that the host refused stayed charged. Tested with `madvise` refused |
| The cache, reading a spilled blob back | True: with no memory it is contained but not found, which a test shows, and `SiteReader` would fetch it for ever. It now fails the attempt, which is retried. That loop has no test of its own |
| `WorkerPool::Post` | True: with `clone` refused it threw, which ends a node. It now waits for a thread. So do the other threads that a running node starts (`base/threads.h`) |
| `Lead::Settle` | True by reading: if the write after the last try failed, the count wrapped, and an aborted run waited for three copies like an answer. Fixed, with no test |
| The engine's messages that cannot be decoded | Harmless, since the scheduler sends again, but silent. They are now logged |
