# Seeing simulated time

**The problem.** A hung seed held the night. `max_ticks` stops one repeatably, but nobody knows how many ticks a test takes; everybody knows its cycles. The bench may not change.

| Option | Verdict |
|---|---|
| The node reads the context's time, found by debug information, at its timer | Not built. Where a test stops would depend on the host |
| Call `VerilatedContext::time()` at each evaluation | It is inline, and a model that never uses `$time` has no copy to call |
| Check when the time is set | Wrong: `--binary` sets the next event's time after `$finish`, so a test that had ended could fail |
| **Copy the time as it is set, and compare it as an evaluation begins** | Chosen |

The pass adds a store to `time(t)`, `timeInc` and SystemC's `do_timestep`, and a comparison to each model's `eval_step` and to `do_timestep`. The runtime is called only
from the time that is watched for. With `sc_time_stamp()` or `clock` the copy stays 0, so it is called at every evaluation.

**The cost** is three instructions an evaluation, and a store and its mark for each new time. A model of one register, 30 million evaluations, least processor time of five runs
on a host with a load of 50:

| No hook | Nothing watched | `max_time` | `clock` |
|---|---|---|---|
| 46.9 ns an evaluation | 45.5 | 43.7 | 44.6 |

Runs of one kind differed by up to 30%, so that shows only that it is small. VeeR EL2 with coverage takes some 300 µs an evaluation, of which a few nanoseconds are 0.001%.

**`clock`.** The node could find any signal in the debug information. But a stripped program would then mean something else, each node would search a large file, and an answer would
depend on the node's libdw for ever. So the pass writes a table into the program. It has only the top module's signals of one byte: a bench with no time drives its clock from C++, so that is a port.
Verilator keeps the top module's name only in its inner signals, so in a model that has none the part before the dot is not checked.

**A limit that cannot act.** Many benches define `sc_time_stamp() { return 0; }` only to link, so having a source of time proves nothing. Evaluations at time 0 are counted instead.

A test that is stopped runs Verilator's exit callbacks, as at a `$fatal`: a waveform has a buffer of its own, and an FST is not whole until it is closed.

**SystemC** needed nothing else. Debian has only a shared library, and conda-forge, as far as we could see it, none. Versions 2.3.4 and 3.0.2 work as static libraries: their QuickThreads
switch stacks on the heap, and guard them with `mprotect`. The one stumble was that the library puts its C++ standard in a symbol's name, and `tine-c++` defaults to C++20.

## For a debugger

A debugger needs the end of each evaluation too, and their count. So the pass now calls the runtime before and after each, and the comparison has moved there. See [signals.md](signals.md).
