# Signals and limits between whole operations

**The problem.** A failed task keeps its unflushed text, which a killed process does not. So a task that ends between a stream's `write` and the emptying of its buffer writes that buffer
twice. And a timer's signal came just there far more often than on Linux, since a system call was one of only two places for it: 36 logs of 36 were spoilt ([W109](bugs/W109-a-signal-or-limit-cuts-into-the-runtime.md)).

## Where a signal is delivered

Only the last was built.

| Option | Why not |
|---|---|
| Before the call, as the timeout is | A handler that prints and returns flushes the buffer, which the interrupted `write` then repeats |
| Wrap every function of stdio, and count the depth | There are hundreds, and the C++ streams besides |
| Only at ticks | A loop within a library would never be interrupted |
| Put it off at the calls that streams and allocators make, and cut the slice to nothing | |

The next tick of compiled code, or the next call of another kind, then delivers it. After 16,384 calls with neither, it is delivered before a call. A wait on a pipe is interrupted as on Linux, before any byte moves.

## Work that does not count

The runtime uses `memcpy` and `std::map`, which charge ticks. So `max_ticks` could end a task inside a `write`, and each poll of a timer or a tool cost a little, which made `ticks()` depend on time.
Giving the work back afterwards would still fail near the cap, and would make the debugger's measure of progress go backwards. So a flag turns the counting off, and a write pays for all its bytes first.

## What each kind of fork does

| State | `tine::fork` | A branched test | `fork`, `posix_spawn` |
|---|---|---|---|
| Handlers, mask, floating-point state | Inherited | Inherited | Inherited, and undone at the `exec` |
| Timers, pending signals | None | None | None; the parent's come back |
| Processor time | Goes on from the parent's last reading | Likewise | Cannot be read |
| Ticks | Its own | Its own | Undone |
| `timeout` | Its own | Its own | The parent's, which is stopped |
| Streams | Flushed first | Flushed first | Not flushed |
| Stdout that is a file | Text, added to that file at the join | A copy of the file | The same file |
| Tools | A copy of each that it uses | A copy of each | Cannot be used |
