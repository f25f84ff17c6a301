# Marks

A join must know which bytes a task stored, even if it stored the value already there. The first design's answer is a second
store, of 0xFF bytes, at the same address in `%gs`; its figure is 1.48 times the time on a Verilated core. We kept that,
as the last pass of the optimiser, so that marks hinder no optimisation and describe the stores of the built program.

**What is a store.** The contract counts an atomic exchange, but not atomic arithmetic, and says that a `shared_ptr`
count never conflicts. A successful compare-and-exchange is an exchange, except that `weak_ptr::lock` raises its count
with one. So that one function is exempted by name, before inlining. Locals whose address never escapes get no marks.

**The C library.** Calls and addresses of the functions in `abi/marked_functions.h` are renamed to wrappers. `--wrap`
would have caught the libraries' own calls too, and those must be judged by net change. A long `memset` or `memcpy` is
filled and marked 256 KiB at a time, so that a range larger than the sandbox's window is not brought in twice. [W7](bugs/W7-stores-blend.md) added
`%n`, the C++ streams and the outputs of inline assembly.

A testbench's own `unsigned read(unsigned address)`, defined in another file, went through the wrapper too, which marked memory at
a wild address. The pass cannot see other files, so each wrapper starts by asking whose function has that name (`guest/namesakes.h`).

**One address for a function.** Inline functions and templates are renamed, so that a marked file never gets an unmarked copy. That
gave one function two addresses: callbacks compared unequal, and `any_cast` failed under `-fno-rtti`. One whose address is taken now
keeps its name. Doing only that would let the order of the link drop its marks, so the marked copy is made a strong symbol, in a
group of its own. The price: unmarked files then call that copy too, and a specialisation that no header declares is a link error.
That left three ways for an unmarked file, linked first, to supply code that a marked file also has: an explicit instantiation, its
virtual table, and an inline function with C linkage. Now everything in a marked file that keeps its name is strong. One with C linkage
cannot be, since a file of C may define it too, so its unmarked copy calls the marked one if the program has that. Under `extern template`, a file has no
copy: if the only instantiation is unmarked, it is judged by net change, like any unmarked function.

**Making it cheaper.** Measured outside a sandbox, on a loop that adds to each element of an array, as a ratio to plain
code (best of 7, taking turns, on a busy machine):

| Marks | 16 KiB array | 16 MiB array |
|---|---|---|
| After each store | 2.49 | 3.30 |
| Put off to the next call or branch, neighbours joined | 2.03 | 2.78 |
| And prefetched, where a loop marks whole cache lines | 2.02 | 1.94 |

Twice the stores in twice the time is the floor for this design. The right-hand column was the surprise: at times the
first two rows were near 5, presumably as neighbours took the shared cache. Marks are never loaded, so the processor does
not prefetch them. Joining marks made no measurable difference to the regression.

Not done: marking a loop's whole range after the loop. It could beat the floor, but like a long `memset` it would bring
blocks in twice, unless the loop were cut into strips. Most tasks now [skip their marks](two-bodies.md).

See [overhead.md](overhead.md) for the cost under `tine run`.
