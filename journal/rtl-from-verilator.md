# A design is read once, by Verilator

**The problem.** The link read a design in four ways, and two of them guessed. Its own scanner of Verilog missed writers behind macros and imports ([A25](bugs/A25-blame-missed-writers.md), [W206](bugs/W206-blame-does-not-follow-an-import.md)),
and named hardware that was not built ([W310](bugs/W310-blame-cut-its-lines-and-named-absent-hardware.md)). Dates said whether a folder belonged to an archive ([W222](bugs/W222-names-from-a-folder-that-was-verilated-again.md)),
and a list of doubts said whether a command line had been read rightly ([W221](bugs/W221-bounds-of-another-command-line.md)). Each fix had added a case.

**The decision.** Contents prove each step. The pass notes each source's MD5 in its object, and the folder must have those sources. The link runs the whole Verilation again, which must write the same C++ from the same files.
Bounds and lines come from the tree of that very run.

## Which tree

| Option | Verdict |
|---|---|
| A wrapper around `verilator`, which saves the arguments and the tree | No: every makefile would have to change, and CMake calls `verilator_bin` itself |
| `--xml-only` or `--json-only`, as before | No: they come after constants are folded, and 5.006's XML does not say which package a name is in. They also cannot be given with `--build`, which we had to cut out of `-f` files |
| That run for the tree, beside a plain one for the proof | Not built. It would wait only as long as one Verilation, but the tree would come from other arguments than those that were proved |
| **The dump after `V3Width`, in the run that is compared** | Chosen. Parameters and generate blocks are expanded, and each name is linked. It is JSON from 5.024. Before that it is a text for debugging, whose files have only letters; `--debug-check` adds the XML that names them |

The tree links a hierarchical name to a module's variable, not to an instance's. So the link expands the instances, follows interface ports, and looks each such name up from each instance. A name that it cannot follow, as through a virtual interface, counts for every instance.

## The cost

Either option that gives the tree makes Verilator check it after every stage. These are single runs, in seconds of processor time, for VeeR EH1, which makes 16 MB of C++. The host was busy.

| | 5.006 | 5.052 |
|---|---|---|
| A plain Verilation | 9.1 | 10.2 |
| Elaboration alone, with the dump | 3.4 | 4.9 |
| A Verilation with the dump | 23.2 | 20.1 |
| The dump's size | 27 MB | 42 MB |
| Compiling the model at `-O0` | about 55 | |
| The link, at 0.6.0 | 5.0 | |
| The first link after a Verilation | 26.2 | |
| Any later link, which finds the pruned tree of 2.3 MB in the folder | 2.5 | |

So a change to the RTL costs 21 s more here, and a change to the bench 2.5 s less. If that comes to matter, the third option above would bring the first link to about 12 s.
Its 24,551 signals had the same names and ranges as with 0.6.0, but for 7 that had had no range.

## What stayed

The sizes and dates of the RTL still choose the folder to run in, and the second run must read the same files. Both were to go. But a memory that is only indexed from its own low bound gives the same C++ for any bound,
so an edited header, or another `+incdir+$CHOICE`, would then have given wrong words where 0.6.0 refused.

One reading of the recorded arguments stays too, for a separate `make`. It has no doubts now. Two readings, or two configurations, with the very same C++ cannot be told apart.

## Verilator 5.054

It was expected to need one change, for its unions. It needed four more: instances' paths come in two parts, the activity flags have another name, `&&` before `$test$plusargs` became `&` ([B310](bugs/B310-a-boot-asked-for-a-plusarg-that-could-not-matter.md)),
and nearly every array or struct that is indexed only by constants is replaced by its elements. `lanes[2]` is then an element, where before it was a bit of a split variable; for `[0:3][0:0]` it could be either, and is refused.

## Checks

`tests/harness/writers.py` makes designs in which each assignment stores its own line's number, so a signal's values are the lines that really assign to it. Seeds 0 to 5 pass with 5.006, 0 to 4 with 5.054, and 0 to 2 with 5.020 and 5.032.

**Wrong guesses.** That `MAKE='true #'` would silence a build: Verilator escapes the space, so the `#` goes first among `-MAKEFLAGS` instead. That a macro counts where its use begins: Verilator has only the line where it ends.
That all of its C++ repeats: the wrapper of a hierarchical block does not, so only the model's own files are compared.
