# Testing the contract from outside

The tests in `tests/programs`, `tests/model` and `tests/hostile` were first written from the contract alone, before the
system ran. All figures here were measured, on a busy 32-core Intel VM.

## Ten thousand random programs in minutes

Compiling a tiny program takes 1.0 s, so compiling 10,000 would take hours. One interpreter, built by `tine c++`, carries
out generated scripts with real stores and forks instead. The price is that the compiler pass sees few kinds of store;
the programs in `conflict/` cover the others.

A conflict ends a job, so each run holds ten scripts that end well and then one that conflicts: 1,000 runs give 11,000
scripts and 1,000 reports, with about 6 steps a script. The model is Python with a dictionary entry for each byte, and
takes about 0.1 s a run, mostly on the 3% of scripts that write whole blocks.

Each task mostly keeps to its own stripes of memory and sometimes strays. That makes neighbouring bytes the common case
without ending most scripts at their first join.

The model discards a script whose answer the contract leaves open:

- whether a reduction that contributes the identity is a write (Tine says yes, for its whole place);
- who `other` is when a byte was written again after the plain store that a reduction conflicts with, or when the
  parent's unmarked change takes a merged byte back to its value at the fork;
- the bits of a NaN, and the sign of a floating-point sum's identity.

Tine agreed with the model from the first run, which made us doubt the test. Four deliberately wrong models are each
caught within 50 runs, and `make test` checks that.

## A cluster test that hardly left one node

On 8 nodes of one slot, only 16 of 48 sampled contract programs ran a task on more than one node: a job of three tasks
is over before anyone is invited. (Every sampled model run used all 8.)

| Option | Result |
|---|---|
| Freeze each new sandbox for 50 ms, from outside | 38, 30 and 12 of 79 programs spread on 3, 8 and 50 nodes, and the watcher took most of a core |
| A scheduler switch that prefers other nodes | Not tried: it would be test logic in the shipped code |
| Programs whose children are slow on purpose | Chosen: `spread/` sends memory, files, logs, heap requests and conflicts between nodes |

Once, with a 25 ms sleep patched into the start of each fork's first three children, every program gave the same answers
on 2, 3, 8 and 50 nodes.

## What the tests found

- On 50 nodes sharing two cores, with no faults, 2 of 60 runs of one model batch aborted. Descendants of an unjoined
  child asked for its blobs, and its finished parent was run again and again to bring them back. After the fix, 0 of
  150. The simulator now has that scenario.
- A frame of 1 GiB jumped the gap between stacks and wrote to the parent's. Frames over 64 MiB are now probed.
- A stream that a child left open, once destroyed by the parent, closed the parent's own file of that number, and its
  later bytes were lost without a word. Each task now numbers its descriptors in a range of its own.
- One task's `/out/logs` and another's `/out/logs/a` made an `ok` run whose files could not be written. It is a conflict.
- Nothing bounded a reducer's size or an input log's. A chain of 255 failing tasks took over 4 GB, because every
  ancestor kept every step's whole reason; it now takes 0.6 GB. A time limit of 3 s in the test had hidden that one.

## Known gaps

- A killed sandbox is aimed from outside, and misses the shortest runs: 135 of 940 runs, of which 235 were aimed at,
  had more attempts than tasks. One test waits for a running child and always hits.
- A greedy program is bounded, but not by `--memory`: with a budget of 64 MiB, a node peaked at 1.3 GB on an endless
  input log, and at 0.6 to 0.7 GB on deep forks, many files or a group of four billion.
