# A clock that is read in each cycle

**The problem.** A bench reads the clock in each cycle, for a time limit or a heartbeat. Each reading cost a signal, a round trip and an entry of 100 bytes: 22 times a plain build at 4659980, and the
task was aborted after ten million, at 1 GiB of log. A plain reading takes 25 ns.

| Option | Verdict |
|---|---|
| Read the processor's counter in the sandbox, and log each difference | At least a byte for each: 3.6 GB an hour at 1 MHz |
| Work the time out from ticks | It is no longer the time, and can run ahead |
| One reading serves for so many ticks or calls, paced as timers are | A busy wait earns 300,000 calls, and a model of 50 µs a cycle that follows it then sees no time pass for 15 s |
| **One reading serves until the node ends its lease, by the wall clock; the log has how many calls that was** | Chosen. It is how [timeouts](timeouts.md) work. A replay is told the count in advance |

A lease also ends at any call that may wait or take a snapshot, and at each commit of the log. So a fork, a join and a checkpoint need nothing new.

## Is it still the time?

- It is never ahead, and is behind by at most the lease and the delay in waking the node's thread. Each repeat adds a nanosecond.
- The step lands in whichever interval the task is in when the lease ends. So sums of short intervals are right on average, as in a sampling profiler. A lease of so many calls could put every step in the same one of two.
- Sixteen readings in a row are exact, and so are up to 400 a second for ever. Timers always take an exact one.
- A lease lasts 1% of the time since the first, from 1 ms to 10 ms, which is the step of Linux's coarsest clock. The sandbox's own timer could not do that: it fires at the kernel's ticks, 4 ms apart here.

## The log

A reading and its count take about 7 bytes, and those between two commits share an entry, even if polls of a timer come between them. By calculation that is 2.5 MB an hour, and at worst 7, for a task that reads just
too seldom to get a lease. As entries of their own they would have been 36 MB in the lead's memory.

## What each part gained

Processor seconds for 200,000 cycles of 1.7 µs, with about 0.03 s of start-up; single runs at a load of 100.

| Plain | Release 0.3.0 | Only [direct calls](outbox.md#no-signal) | Only leases | Both |
|---|---|---|---|---|
| 0.35 | 2.54 | 1.96 | 0.86 | 0.40 |

**A wrong guess:** that saving sixteen vector registers at each call would need a path of its own, as a vDSO is. With cycles of 0.1 µs Tine took 0.86 to 1.01 times the plain build.

Later an AMD host showed 1.4 to 1.5 for those cycles. On the Intel one, a third of a reading's samples were in the handlers of waits and files, which saw each call first. The clock's now comes before them.
A wrapper for `clock_gettime` would save another fifth. It was not built, since programs that mock the clock wrap that name themselves.
