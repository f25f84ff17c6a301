# The moment of an error, and like points

`--end` read the time that an error printed. That time is rounded, in any unit, of another clock, or absent, and a harmless line has one too ([W3122](bugs/W3122-the-end-is-another-cycle.md)).
Each finding now has its file and the offset of its line's end. But stdout and logs are buffered, so the node gets that byte up to thousands of cycles after it was printed.

## Finding where a line was written

Only the chosen option was built. The others were dropped on these arguments.

| Option | |
|---|---|
| Record the evaluation of each write while the test runs | It costs every test, misses what is in a buffer, and does nothing for saved runs |
| Read the buffers from outside, or watch the line's last byte | It needs the layouts of `FILE`, `filebuf` and any tee of the bench's |
| Bisect, with one replay for each step | About 25 replays of a stretch, if the task cannot take checkpoints |
| **Have the probe call the runtime's `FlushStreams`, and ask the node what it has** | Chosen. Every release has that function, for its forks, and it knows all kinds of buffer |

A flush changes the task, so such a replay takes no more checkpoints, and is used only to learn an evaluation's number. The search leaps ahead by factors of four, with replays that end at their one flush and so leave checkpoints.
It then tries the task's last evaluation, since most errors end their tests, and otherwise closes in with 1,024 flushes a replay.

If Verilator's own `$stop` and `Aborting...` follow the error, for the same line of RTL, that statement ended the test, and nothing is searched. Without this, a `$fatal` after 0.8 s took 2.8 s.

Processor seconds of `peek --end`, for a small design. Each is the median of three runs, taken in turns on a host with a load of 60 to 70. A run's checkpoints serve only the build that made them.

| The error | 0.7.0 | Now |
|---|---|---|
| A `$fatal` after 17 s, with the run's checkpoints | 0.7 | 0.04 |
| A line after 16 s of 17, likewise | 1.5 | 1.4 |
| A line after 0.4 s of 0.8, with none | 1.2 | 1.9 |
| A line at cycle 500 of 20 million | 0.04 | 0.06 |

## Comparing at a test's last time

A test that dies at a clock's edge has made only part of that evaluation, so every register that moves seemed to differ ([W3123](bugs/W3123-why-and-diff-blame-the-wrong-things.md)).

| Option | |
|---|---|
| Leave that evaluation out | It names nothing if the check fires in the very evaluation in which the bug shows |
| Count a register that has already changed, to another value than the other run's | Verilator may store a default and then its override, with the check between them |
| **Replay it again with `VL_STOP_MT` made to return, and count a signal only if it had its final value already** | Chosen. That is what a higher limit on errors does, and each value that is shown is one that the test really had |

After a crash, or an `exit` in a DPI function, nothing can go on. The signals that differ are then named in a note, as not settled.
