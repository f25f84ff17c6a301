# No call pretends

Public bug reports of other tools, tried on Tine, showed runs that were `ok` and wrong. `mprotect` did nothing, `poll` returned `ENOSYS`, and `alarm` and
`O_NONBLOCK` were accepted and ignored ([NPC1](bugs/NPC1-calls-that-pretend.md)). Now each call works, is declined with a warning, or fails the task by name.
Figures are from a 32-core host at a load of about 60; each pair ran at once on one core, three times.

## Page protections

| Option | Verdict |
|---|---|
| Fail the task at `mprotect` | SystemC calls it for every thread |
| A byte for each page, in the snapshot | It would merge by itself, but two children that open one page would conflict, and the node would read it at each fault |
| Teach each of the pager's three kinds of block | Three places, each with its own splitting of mappings |
| **Lay them over the sandbox's changes** | Chosen. Each mapping that covers a protected page is followed by an `mprotect`, so it holds whatever was evicted or read ahead |

Two kinds of mapping needed more. A parked slot would carry its guard to its next block, so it is mapped anew. The monitor reads private pages, so groups with a
guard are never private. A join brings the child's protections: otherwise a child that commits part of a reservation would leave its parent bytes that it cannot read.

SystemC 2.3.4, built from its source because Debian has no archive of it, with a thread that recurses through 250 KiB: `ok` at 4659980, and a failure at the guard now.

## Timers

A handler must run at a place that a replay can find, and only ticks name one. So the tick trap had to return. It is now a call that preserves all registers. By itself, against the
commit before, that cost 0.99 to 1.01 on `bench/stores.cc`'s sweep, histogram, tree and collatz, 1.03 on its sort, and 2.1% more code in the regression example. That example's
time ranged from 6.5 to 10.6 s for either build, so it showed nothing.

| Option | Verdict |
|---|---|
| The node lowers the counter when the time comes | Loops keep it in a register, and write it back |
| Fixed slices of ticks | A tick takes from 0.3 ns to 50 µs, so any length is too dear or too late |
| An entry for each poll | Tens of millions for a night's watchdog |
| Log only the poll that fires | A second attempt could fire where the first, whose result was used, had not |
| **Slices that the node paces, and an entry for each run of equal answers** | Chosen. `poll` on stdin uses the same entries |

With `alarm(3600)`, collatz, which is nearly all ticks, takes 1.07 times as long, and sort 0.98. A task that sets no timer never polls.

A test's `timeout` needs only another `decide` for `TaskLog::PollTimer`, which reads the sandbox's processor time, and a runtime that cuts slices for it.

**Wrong guess:** that a quiet watchdog was free. Text leaves the root only after a commit, and now nearly every line had a new entry before it. On three nodes, 3,000 lines took 11 s
in place of 1.3 s. So a root that polls holds its text for up to 100 ms, in the same pieces, and takes 1.7 to 1.9 s. Logging quiet answers in advance was the other choice, but that promises ticks,
whose time nobody knows.

Inline assembly cannot make the call, since no flag survives one. It draws on the reserve, and the signal waits.

## The stack

Newer Verilators call `setrlimit`, so that grows the stack as `--stack` does. Stacks were already 1 GiB apart. The size is the attempt's, and is put back for each sibling.
