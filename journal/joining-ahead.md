# Joining ahead

**The problem.** When child 17 of 60,000 is the longest, the join should return within 100 ms of its end. It took 862 ms:
the others had run, but each was unpacked, checked, merged, digested and published only in its turn. In a profile of that
stretch, the joining thread's time went to merging (34%), checking for conflicts (15%), unpacking (14%), freeing the write log
when the fork closed (12%), and hashing, recording and publishing the steps (most of the rest).

## Options

| | |
|---|---|
| Make the one-by-one path faster | It would have to be nine times faster, and no part is over 34%. Not tried. |
| Merge into the real workspace early, and undo on a conflict | Child 17 may ask for heap, and then the parent's own code runs and must not see later children. A block's edits must also be in join order, since that reaches the snapshot's hash. Not built. |
| **Stage on the side, and graft** | Dropping the stage is always right, so there is no undo to get wrong. Chosen. |

## How it works

At a tick, the scheduler wakes a waiting parent if 256 consecutive results lie within 1,024 children of the one that it awaits.
It only *shows* them: they stay ready, and are counted as before. `StagedJoins` admits each in order if it shares no byte and no
file with the parent's history or with those before it, hashes it, and applies its edits to a branch of the workspace. The
children in the gap are joined as usual, and each is also compared with the stage. On any overlap or error the stage is dropped,
and the ordinary path finds and words the conflict. A request for heap ends the call, and so the stage.

When the gap closes, the branch's blocks move into the workspace. A block that the gap also edited has the staged edits applied
again, in order. So has one whose recipe would need shortening, since that reads and makes blobs. What is left for each child is its
report, reductions, text, step and event. The digest chain hashes 64 bytes for it, which made the rules version 6. Other
threads publish a large batch of steps and free the stage; the root's next output waits for that publishing.

## Measured

`straggler.cc` with 60,000 children of almost no work, 4 nodes of 2 slots, on ten cores of a machine whose load average was 60 to 110.
From child 17's end to the join's return: before, 874, 1,047 and 1,053 ms; after, 67, 68, 76, 80 and 118 ms. These runs were stopped after
the first round. Two whole runs, which read every byte back, gave 119 ms on 32 nodes and 203 ms on 8, the latter while the load was rising to 114.

A run under the profiler took 108 ms, of which the joining thread had a core for 66. Of those, about 18% is taking the results out of the
scheduler's map, 20% reports and reductions, 13% listing contributions to fetch, 30% growing and copying the lists of steps and events, and 5%
the chain. We had guessed that 4 µs a child would remain; about 1 does.

## What it does not help

- There is one stage, of consecutive children. It stops at a second straggler, a child that asks for heap, or a result of over 64 KiB.
  What follows is staged only once the parent waits again.
- A child with [patches](patches.md) ends the stage too, and one in the gap drops it.
- Nothing is staged once the run holds a quarter of its node's memory, or the node is crowded.
- If the stage does not end its fork, or another fork is open, the history must still be told of each edit; and a parent that is not the
  root must add each to its write set. Those cases are not measured.
- Replays and the debugger join one by one.

## Checks, and a bug that they led to

`children_test.cc` joins the same 700 results one by one and in random arrival orders, with eight kinds of conflict on either side of
the gap, failures and requests for heap. It compares the reports, conflicts, memory, events, transcript, files, digest, snapshot and the
parent's own result. We took out six of the safeguards, one at a time, and it caught each. Two programs in `tests/programs/spread` do the same on real nodes.

Asking what could depend on timing turned up an older bug. A reduction's edit of over half a block carries the whole block, and outside
the reducer's place that held the parent's bytes as of the first contribution. A bundle on another node is read later than one at hand,
so if siblings stored in that block, the next snapshot's hash depended on placement. `reduction_test.cc` shows it; we never saw it in a run.
