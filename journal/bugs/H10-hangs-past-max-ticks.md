# H10: hangs escaped `max_ticks`

**Status:** partly fixed

**Showed:** An off-by-one made the allocator loop as a child ended. `strcat(s, s)`, a `new_handler`, `fopencookie`, `fnmatch`,
`regexec`, a loop in assembly and a recursion of forks ran on past the cap.

**Cause:** The allocator trusted a header that the program had overwritten. The others counted no ticks.

**Fix:** The allocator checks a span's header, and fails the task by name. A copy over its own terminator ends. A failed
allocation, a refill from a cookie, each allocation of a backtracking search, and each jump backwards in inline assembly, in a function or not, is a
tick. A recursion of forks is counted apart from ticks, from the steps that each joined child brings, failed or not
([limits.md](../../docs/limits.md#ticks-and-wild-addresses)). A task stops at the join that passes the bound, and so then does each capped
ancestor, without waiting for other children. A bound on depth would not do: 255 levels are promised, and 60 never end.
Prebuilt code has no room for a tick, a trap at each turn would be thousands of times slower, and a timer cannot give a repeatable failure.
Adding the same ticks to a file of assembly was tried. It gave wrong values, and was undone ([NNZ1](NNZ1-ticks-changed-files-of-assembly.md)); so were those in an `asm` that another file can read ([NNZ2](NNZ2-ticks-changed-assembly-that-is-measured.md)).
To refuse a cap in a program that has uncounted loops would refuse every program, since libc has hundreds.

**Test:** `tests/programs/heap/store_past_a_block_fails_and_never_hangs.cc` and
`ticks/hangs_in_searches_callbacks_and_assembly.cc`; their reproducers hang at 04c87ab.
`tests/semantics/test_max_ticks.py::test_max_ticks_stops_a_recursion_of_forks`, which fails at cb8a028, and
`Children.ARecursionOfForksStopsAtTheSameJoinInAnyOrder`. `tests/semantics/test_max_ticks.py::test_max_ticks_stops_a_loop_in_prebuilt_code` and `::test_max_ticks_stops_a_loop_in_a_file_of_assembly` are expected to fail.

**Cost:** A few comparisons in each small allocation, a `strlen` in each `strcpy`, and ten instructions in each turn of a loop in
assembly. Rules version 10: a sound tree of forks under a cap can now fail, if it is bushy below 32 levels or has millions of tasks: see [NNQ1](NNQ1-a-deep-sound-tree-fails-under-a-cap.md).

**Breaks:** P19.

**Known issue:** `max_ticks` does not stop a loop in a prebuilt library or in some assembly, so give such a job a `--timeout`.

**In full:** `max_ticks` does not stop a loop in a prebuilt library, a file of assembly, or a rare string function such as `strverscmp`. Nor in assembly that is in Intel's syntax, lies in a section of data, or has `loop`, `jrcxz`, a computed jump, a use of `.`, data, a macro, a string, or a label that is exported or has its address taken. Outside a C++ function, only the part from a label of type `@function` to its first way out is counted. Give such jobs a `--timeout`.
