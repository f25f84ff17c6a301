# Bounds come from Verilator

**The problem.** [rtl-names.md](rtl-names.md) read bounds from the RTL's text, and took one end of a range to settle the other. A tester got false values with a macro, a negative bound and a type parameter ([W122](bugs/W122-signals-showed-false-values.md)).

| Option | Verdict |
|---|---|
| More patterns | No: only elaboration knows a parameter's value, or which of two types of one name is meant |
| Trust only ranges that are two plain numbers | No: it refuses `[WIDTH-1:0]`, and can still find the wrong declaration |
| The trace's declarations | A plain build has none, and they flatten packed arrays. They give a traced signal's range in a waveform |
| **Run Verilator again at the link, for its XML or JSON** | Chosen. It took under 0.1 s for a design of 30 signals. Large ones were not measured |

Verilator records its arguments without their quoting, and not its folder. The folder is the first from which every source has its recorded size and date. The model's makefile says which words belonged to `-CFLAGS`.
At first every word that Verilator rejected was dropped, which cut macros short ([W221](bugs/W221-bounds-of-another-command-line.md)). Now a definition goes on until an option or a file, and a word after one is never dropped.
An underscore stands for a quotation mark too: where a macro can be read both ways, there are no bounds. Trying both readings would cost 2^N elaborations, and comparing new C++ with the old a whole Verilation, which need not show a memory's bounds.
A bound is used only if its count is the one in the program. If anything fails the link warns, and indices are refused.

**Forced and split variables** have no one member. We first meant to read `__VforceRd`, but Verilator 5.006 inlines that as it does any wire. So the probe copies pieces, under a mask, into the values that tracing uses. Verilator 5.052 keeps a list of forces on the heap, which only its trace functions read.

**A wrong guess:** that Verilator's own waveform is the truth. The generated designs showed that `--trace-structs`, in 5.006 and 5.052, names the lowest bits of a packed `[0:2][3:0]` as `[0]`. The link reverses those indices. If a later Verilator mends that, the same test will fail under it.

## Generated designs

`tests/debugging/test_generated_designs.py` compares `peek`, `blame`, `wave` and `diff` with a native trace. With seeds 32 to 71, in eight kinds of build, no answer was wrong. Refused, of all names asked for:

| Verilator | Plain builds | Traced builds |
|---|---|---|
| 5.006 | 857 of 2,175 | 22 of 1,280 |
| 5.052 | 838 of 2,175 | 22 of 1,280 |

The traced builds refused only wholes that `--trace-structs` has in parts. The plain ones refused none of the chosen words and bits of registers, but for forced ones under 5.052; they lack wires and parameters.
