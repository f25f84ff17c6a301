# gdb on one task

A task lives in a sealed process that maps only a window of its memory, takes a signal for every page fault and system
call, and calls a monitor for every fork and join. The user must see none of that. All figures here were measured, on a
32-core Xeon VM that was busy with other work; they are single runs unless they say otherwise.

## Who talks to gdb

We weighed three ways, and built only the last.

- **Attach gdb to the sandbox.** gdb would see thousands of `SIGSEGV`s and could not tell ours from a crash, since only
  the node knows which addresses a task may touch. It could not read memory outside the window. A step that faults would
  land in the monitor. Scripts can hide some of that, but not the window.
- **Serve the remote protocol, and drive the sandbox with `ptrace`.** That solves the window. But every fault would
  stop twice, and a step would have to be carried through the monitor's handler. Nothing would work where `ptrace` is
  forbidden.
- **Serve the remote protocol, and let the monitor report traps as it reports faults.** It already hands the node the
  registers and takes them back. A breakpoint is an `int3` in a private copy of the code. A step is the trap flag, which
  the kernel clears in a handler and restores after it, so a step that faults simply works. Memory is read through the
  pager, as a gate call's arguments are. The monitor gained a dozen lines, and the filter none.

Watchpoints are the one thing that a process cannot do for itself. Unmapping the page would trap every access to its
neighbours, and a simulator's signals all share a page. The debug registers need `ptrace` or `perf_event_open`, and
Debian forbids the second to ordinary users. It turns out that they stay set after the tracer detaches. So we attach
only to write or read them, while the sandbox is waiting. That is how Linux behaves rather than a documented promise, so
a test uses a read watchpoint, which nothing else can provide. Where they cannot be had, or are too few, we step and
compare.

A whole session on a loop of 20,000 stores took 0.19 s with no watchpoint, 0.23 s with a debug register on a neighbour,
0.96 s stepping, and 1.07 s with `ptrace` refused by a seccomp filter. Stepping cannot see a store of the value already
there, so on such a host that kind of conflict gets no line. gdb evaluates conditions itself: 5,000 hits of a
conditional watchpoint took 4.2 s. Evaluating them here would be the next step.

Ctrl-C at first did nothing during a `next` over an endless loop: each step ended before the request was looked for.

## Stopping inside a call to the node

`--step K`, and a failure that the runtime reports, happen in a gate call, where the monitor has saved no registers. We
return from the call at once with the trap flag set, pause at the return address, and later make the call again. A
function that gdb calls meanwhile runs normally.

`join_all` joins all its children in one call, and combines reductions only at its end. Pausing in the node's loop would
have shown step K without them. So `SplitJoin` makes two calls of it, and hands the task both sets of reports at once.

Our first tests showed that even `print Square(3)` changes a task: it leaves other garbage on the stack, so the next
fork's children no longer match the record. Children whose results were kept would not notice, and the rest would. So
once gdb has written anything, an untouched execution of the task makes its forks, and its grants of heap.

That is right only while the task's objects are where they were. If it has allocated otherwise, its children are executed from its own
snapshot ([NOH5](bugs/NOH5-joins-landed-in-other-objects.md)).

We believed that a split join needed no such care, since it leaves the same bytes. A random program showed otherwise: 3
of 18 sessions that went on from a step ended with "differs from the record". Totals that are merged in two parts are
two edits, and a snapshot's hash names the edits. Small ones are combined at the next fork, which is why our test, with
one `long`, had passed. So a split of a fork that has reducers now counts as a change too. That costs a second execution
of the task's own code, if it forks again and the trail lacks that fork. Doing so for every session would be simpler,
but would double the search for a failed parent's backtrace, which has 5 s. We did not measure that.

## Finding the first line

At `-O2` a closure is inlined into our template, and one in a `std::function` lies under the library's frames. We let
gdb do it: run to `__tine_call_closure`, then `step` until the frame's source is the user's. At first the guest runtime
had line tables, and gdb stopped in `exit.cc` and complained that it had no such file. Now it has none.

A static program has no `libstdc++.so` to bring the pretty-printers, so we register them. Clang leaves out the
definition of a class that the library instantiates, such as `std::string`, unless it is given `-fstandalone-debug`.

## `-g` by default

The program that failed last night cannot be rebuilt with more information, since that would be another program. At
`-O2`, compile and link:

| Program | `-gline-tables-only` | `-g -fstandalone-debug` |
|---|---|---|
| hello | 1.08 s, 1.40 MB | 1.17 s, 1.50 MB |
| The model interpreter in tests/ | 1.97 s, 1.48 MB | 1.87 s, 1.76 MB |
| fault_campaign | 2.37 s, 2.37 MB | 3.27 s, 2.87 MB |

None of it is loaded or scanned, and a program is stored once. So it is the default. A large generated model should be
built with `-g1` unless its signals are wanted in gdb.

## Backtraces and conflicting stores

Recording a backtrace when a task fails would cost every failure an unwinding, in a task whose stack may be wrecked, and
would have to travel with the steps. The address of each store cannot be recorded at all at the speed we need. But the
task can be run again. So after the answer the client does that, for at most 5 s, and unwinds with libdw; it needs no
gdb. The price is that a task which takes longer to reach its failure gets only the `tine debug` command.

For a conflict it watches the byte and takes the *first* store. The last would mean a trap for every turn of
`++counter`, and any store is enough to conflict. If the byte came from a join, it goes on into that child. A
closure that ended in `strcpy` or `delete` had no line at first, because it was a tail call; Tine's template now
prevents that.

## A waveform

We expected `verilator --trace` to cost nothing while no file is open. It cost 11 to 12% of the regression's CPU time
(four pairs of runs, each pair sharing one core; 3.15 to 3.23 s against 3.53 to 3.60 s). So the example holds a second,
traceable model, and a test boots that one when gdb has set a global. Measured in the same way, that costs 0.996 to
1.000 times what the example did before. The file grew from 4.2 to 4.7 MB. The second model must repeat the boot; a
design whose boot is long would copy its state with `--savable` instead, which we have not tried.

This needed nothing of the contract: only `tine debug --out`, which keeps the files of the task that it ran.
