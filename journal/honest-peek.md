# A debugger that says when it does not know

**The problem.** `peek` showed 1 for a member that was 42, 99 for an element that was 10, and the byte `01` for a static that
was 42. `blame` said that no step wrote a variable which `peek` showed to have changed. Each was a guess that is usually right.

| The guess | Where else it was wrong | Now |
|---|---|---|
| The first member of that name | Two bases with one name; a static member that hides a base's; virtual bases, left out without a word | C++'s own lookup, and `CLASS::MEMBER`. What is ambiguous or not known is refused |
| A record with `_M_elems` is an array | A class derived from a vector lost its own members; one with its own `operator[]` was indexed as its base | Only the library's three classes are sequences |
| A reference is a pointer | `row[1]` was the memory after the row | It is followed |
| A symbol's bytes are the variable | A variable that was optimised away, or is `thread_local`, was replaced by another whose name ends the same way | Refused, by the debug information |
| Any symbol of that name is the program's | `peek table`, for a local of `main`, showed a table of the runtime's; `running` and `samples` were the C library's | Their internal symbols are passed over. So is a static in C that has no debug information |
| A child's result shows all the writes below it | Dropped by `only`, by a failure or by a `free`, at any depth | Every child that has joins is executed |

**The static that was a flag.** The optimiser stores a static integer with only two values as one byte, and describes the
arithmetic in DWARF. We could have evaluated that. But `--raw`, `blame` and conflict reports use the bytes, and with `-g0` nothing says that
they are not the variable. So the compiler pass forbids the change, for static integers that are not merely read. We did not measure what that costs.

**The static that was in pieces.** That fixed the case and not the class. The optimiser also splits a static struct or array into
its members, and replaces a static pointer by its `malloc` block, and the pieces keep the variable's name with a suffix. `peek bench::errors`
showed the bytes of `errors[2]`, and a conflict there was reported without its offset. We could have refused names with a suffix, but
then a plain array of counters could not be looked at, and the report would still lack the offset. Listing every static as used would stop the
optimiser from knowing that no pointer reaches it. Instead each static gets one use at an unknown offset, in a function that exists only while
the optimiser runs. That forbids all three changes, and replaces the earlier mechanism. Its cost was not measured either.

**The static that lost half its stores.** If nothing reads a static that holds a pointer, the optimiser removes the stores of
constants, and for the sake of leak checkers keeps the variable and the other stores. `peek` and gdb showed a pointer that the program had
since cleared. We could have kept every such static as if it were public, but that would slow those that are read. So once the optimiser
has finished, a static that nothing reads loses its symbol and its location, like one that was removed altogether. A conflict in it is then
reported by address and source line. To watch a variable that the program never reads, do not make it `static`.

**The price of `blame`.** In a job of two levels it now executes all the children of the root that fork, where before it executed
only the suspects. A result could carry the blocks that were written anywhere below it, and spare that. It would cost every
nested task something, and was not built.
