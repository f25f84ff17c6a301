# A test's timeout

## The problem

A hung seed holds the night. `max_ticks` stops it repeatably, but nobody knows a test's length in ticks. A limit in seconds differs between hosts, and yet two attempts
must not disagree, and a replay must stop at the same place with the same text. Nearly all tests never time out, and must not pay for it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Poll the node, as [timers](calls.md) do | Each answer is logged. A test of hours would commit every 16 s, and a rerun with a changed program would not match the counts |
| Poll at a fixed number of ticks, and log only the last answer | A tick takes from a nanosecond to a millisecond. A period that makes a call of some microseconds cheap for the first kind is minutes late for the second |
| Let the node choose periods, and not log them | A poll leaves bytes in the dead stack. A bench that reads an uninitialised variable would have two answers |
| Stop it with a signal, and log the count of ticks | A loop keeps that count in a register, and a replay could stop there only by starting from another count, which shows in snapshots |
| Count fixed slices in the guest, and compare with a word that the node sets | |

## How it works

Every 8,192 ticks the guest adds one to a count, and compares it with `stop_at`. The node looks at the sandbox's processor time whenever it stops, which is at least every 50 ms. Past the limit,
it logs the count and sets `stop_at` to the next. A replay sets it as soon as it comes to that entry. A test that ends logs that it was not stopped, in the commit that it makes anyway.
The log's compare-and-set then lets only one of two attempts through.

Attempts set `stop_at` at different moments, so nothing else may see it. The comparison is in assembly, and leaves no trace in a register. The node clears the word while it serves a call, so no
snapshot has it. The tests hash their dead stack as they hang, with clocks, timers and forks, and replay.

A checkpoint logs the count that it has reached. Otherwise a slower attempt could be stopped before a point from which a third has already resumed.

## Loops with no ticks

A counted loop, or prebuilt code, never ends its last slice (NQA2). Only the last option was built, in c9a4dbd4, and it was taken out again.

| Option | Why not |
|---|---|
| Cut counted loops into pieces | It slows the loops that matter most, and leaves prebuilt code |
| Stop it where it is | No replay can find that turn of the loop, and the text that is flushed may depend on it |
| End it as of its last call to the node, or its last slice | Repeatable, but it loses what was printed just before the hang |
| Log the instruction, with the counts of calls and slices, and stop at the first visit after those | |

The attempt that logs this is past that visit, so it starts again, and no checkpoint from that stretch is used. The sandbox swaps that page of code for a copy with a `hlt`, since its image is shared.
That is done only at a call, which is the same moment in each attempt. The entry has a hash of the code, so no byte of another program is changed in a rerun.

A task used to log nothing until its first slice had ended. It can hang before that, and then one attempt could end unlogged while another logged a stop. So each now logs its end.
That let a rerun with a program that hangs run for ever, which an old test caught. The count at the end is logged too, and a rerun that passes both it and the limit is aborted.

**Why it was taken out.** A tester found two faults in plain use, each worse than the bug:

- The call at the end of the last slice counted among the logged calls, but the attempt that logged the count had not made it. So an attempt from a checkpoint stopped later than a replay did, and an acknowledged answer did not replay.
- A task that ended within its grace logged nothing more. A slightly slower replay then wanted to log an instruction, and was aborted.

And logging every end took 10,000 empty children on three nodes from 1.2 s to 38 s, in one run on a busy host. A second try must settle all three. What stayed: a task that has ended a slice also ends one as it ends.

Later, counted loops were cut into pieces after all, and every task logs its end: see [the rules at a join](rules-at-a-join.md).

## Numbers

A loop of 10^9 turns at 2.9 ns, the worst case, took 2.89 s of processor time without a timeout and 2.86 s with one, on a busy host.

## What went wrong

The first build never timed out. `TaskLog::NextTimeout` had a default that said "no entry", and one of the three logs that only forward had not overridden it. It has no default now.
