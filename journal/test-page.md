# A failed test's page

**The problem.** The morning's page named a failure, and there it stopped. The first thing that an engineer wants is the waveform, which took a command, a file and GTKWave.
A waveform is a replay of somebody's program, for anything from 0.1 s to hours, and the page had so far only read. Only the chosen options were built.

## Who makes it

| Option | Verdict |
|---|---|
| The worker, as each test fails | A slot and some megabytes for each failure, of which few are looked at |
| The node that serves the page | A click would take cores and memory from the night's tests, outside the scheduler and the quotas |
| A thread of `tine dashboard` | Not every step of a replay can be stopped, and a crash would end the page |
| **A `tine wave` that `tine dashboard` starts** | Chosen. It has just the user's rights, costs what the command would, and can be killed. The page cannot differ from the command |

`tine wave` may have the cluster run a job again to reach a task, so the page gives it `--here`.
Each request goes to a node first, which only says whether the run may be read. So a revoked user loses waveforms that are already made.
There is no queue. A page asks until it has its turn, so one that was left costs nothing.

## What the browser gets

The last 10,000 cycles of VeeR EL2 have 37,342 signals: 51 MB as VCD, and 0.66 MB as FST. The dashboard keeps the FST, and sends the names, and then the changes of the signals that are shown.
A waveform that has been made is on the screen in 0.3 s, and the rest of the page in 0.06 s. Drawing goes by pixels, not by changes.

**The first signals.** The first sixteen by name gave PicoRV32's page five that had long been still. Now it is those that changed last.

## Left

- No waveform or log before the whole run has ended, since no replay starts before then.
- The search is by name. There is no tree of modules, and no radix but hexadecimal.
