# Ordinary programs: how we judge them, and what is left

**The problem.** Tine was fast on its own benchmarks and up to 28 times slower than threads on programs that others wrote (DESIGN.md). Six samples came with that news.
The danger was to do the same again: tune on the six, and report them.

**What we did.** `make bench-shapes` builds one source for Tine and for threads, runs them in turns, and compares their outputs. There are three sets.

| Set | Who saw it during the redesign | Over threads, 8 cores, geometric mean |
|---|---|---|
| The six shapes | Everyone, throughout | 1.43 |
| Determinator's seven kernels | Nobody, until the first designs had landed | 3.3 at first, then 2.3 |
| Three verification programs, by someone who had only the guide | Nobody | 4.2 |

All are measured; [the tables](measurements.md#ordinary-programs) have the ranges. **The less we had seen of a program, the slower it is.** So the 1.43 is no
evidence that the target is met. Holding the kernels back paid at once: LU in rows took 24 times as long as threads, and LU in blocks had got worse, while every shape was under 2.5.

The designs are in [reading.md](reading.md), [huge-slabs.md](huge-slabs.md), [sparse-writes.md](sparse-writes.md), [dense-writes.md](dense-writes.md),
[common-heap.md](common-heap.md), [slots-and-cores.md](slots-and-cores.md), [placement.md](placement.md) and [read-ahead.md](read-ahead.md); and [patches.md](patches.md).

## What went wrong

- **The system did not come out simpler.** Private pages stand beside the writable slots, and patches beside edits. Only packs went. No rival design was built; `userfaultfd` was turned down by argument.
- **Running children where their data is made a lost node dearer.** Its whole chain of rounds must be made again. A fault test caught that, as a full disk. The abort is [mended](retiring.md), and the time is not.
- **The unit tests and a thousand generated programs missed a crash** that the promise checker found within three minutes: one patch could fill a section and go on with it. The job then killed each lead in turn.
  Nothing yet stops a job that does that.
- **The rewritten parts ran without the checker for half an hour.** It should follow each landing.

## What is left

- The three outside programs have not been profiled. They come first.
- LU in rows, where finding 1 KiB of changes in a block scans all of it. Marks for the whole range of a loop are not built.
- A table beyond three quarters of the budget. A randomly read table that is copied to every machine, which is slower than staying on one.
- The Zipf round, where the parent still sends 87% of the bytes. The second round of the full-size job, at 2.8 times its bound (at 32 GB).
- A task's fixed cost, which seems to have risen by a third.
