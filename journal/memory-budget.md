# Making `--memory` a bound

**The problem.** `--memory` counted the cache and the running tasks' windows. Everything else had a limit of its own, with a
generous floor, or none. Measured on nodes of 128 MiB: 186 MiB under load, and 572 MiB with a hog. An endless input log took
1.3 GB. Each new hog had been met with one more estimate.

## Options

Only the last was built; the others were set aside by reasoning.

| Design | Against it |
|---|---|
| A cgroup or `RLIMIT_DATA` | The kernel kills the node or fails whoever allocates next, so a hog harms its neighbours. A cgroup needs rights that a user may lack. |
| Estimate every structure, against one budget | It bounds only what somebody thought of, and each change to a structure makes its estimate wrong. |
| An allocator with an arena for each run | It says who holds what, but ties us to one allocator's private interface, and a run's end must outwait its last allocation. |
| **Measure the process, and tag each allocation with its run** | Chosen. |

`operator new` puts two bytes at the end of each allocation, naming the run that the thread is working for, so that any
thread can free it. The resident size comes from the kernel, so stacks, SQLite, OpenSSL and the allocator's waste count
too. The cache gets the rest. Three estimating limits were deleted, and the rule that replaces them also catches the input
log, the trail and the names of files.

Nothing throws from `operator new`: the scheduler is not written to survive that. A task's thread asks at each fault and
call, and before it reads anything large; a watcher, woken when the heap grows by a MiB, covers the other threads. Room is
kept for the largest allocation to double.

## What the strict tests found

Each was measured on a node of 64 or 128 MiB, on a busy host.

| Peak | Cause | Now |
|---|---|---|
| 179 of 128 MiB | Evicted small blobs were counted as returned, and their room given to frames, while the allocator still held them | The process is measured again, and trimmed, whenever its heap has moved by a 128th of the budget |
| 64.4 of 64 MiB in the test, and up to 76 with that job alone | Small blobs came and went at one rate, so the heap seemed still and was not measured, while the new ones took other pages than the old | Blobs that are dropped count as movement |
| 64.2 of 64 MiB in the test; 72 in one of 32 more tries | By our reading, an endless `--live` read grew in its buffer and in the log, and room was kept for only one of them to double | It asks for room for what it has read, once more |
| 83 of 64 MiB | Saving a run's text: five messages of 4 MiB on their way, each in several copies | A message is a 256th of the budget, at most 1 MiB |
| 71 of 64 MiB | By our reading, a vector had doubled, and was filled after the last measurement | What is allocated counts, resident or not |
| 85 of 64 MiB | A root that fills memory with small integers kept an 8 KiB mask for each block, which nobody needed; the trail then encoded them all at once | Such a block is kept whole, and can spill; the trail gives up first |
| 69.8 of 64 MiB once; 65.3, 62.2 and 62.0 in three of six runs pinned to a few cores | We suspected the scrubber, direct reads and new threads. A log of each large allocation showed `garbage_at_the_gate` reading a `--live` file with a name of 4.9 MiB. Room was asked for two copies; on a node other than the lead, the request and its message made seven more | A name has at most 4,096 bytes |
| None yet | That log also showed the input log being encoded whole, in a buffer of 16 MiB, just after it had filled the node | It is saved an entry at a time |
| An honest job aborted | Forty nested tasks each kept a small window while they waited | Deep tasks keep theirs only on a large node |
| An honest job aborted | A rerun decoded all of its input log, of which nearly all was an unjoined child's endless chain | A given log stays encoded, at a seventh of the size |

## The price, and what is weak

- A job whose bookkeeping does not fit is aborted, where it used to overrun. Spilling it would be better.
- The least budget is 64 MiB. The tests that force eviction used 16 MiB; with four slots, 64 MiB gives smaller windows still.
- Requests are not admitted against the budget.
  What it reads beyond that [can be taken back](reading.md).
