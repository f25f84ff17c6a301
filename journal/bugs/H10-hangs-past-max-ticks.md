# H10: hangs escaped `max_ticks`

**Status:** partly fixed

**Showed:** An off-by-one made the allocator loop as a child ended. `strcat(s, s)`, a `new_handler`, `fopencookie`, `fnmatch`,
`regexec`, a loop in assembly and a recursion of forks ran on past the cap.

**Cause:** The allocator trusted a header that the program had overwritten. The others counted no ticks.

**Fix:** The allocator checks a span's header, and fails the task by name. A copy over its own terminator ends. A failed
allocation, a refill from a cookie, each allocation of a backtracking search, and each jump backwards in inline assembly is a
tick. A recursion of forks is not stopped. Charging descendants to their ancestors would change rule 12 and `ticks()`, by which a
cap is on each task's own work, and would not be enough: siblings run at once, so each would still spend the whole cap. Dividing
the cap among them would fail lopsided trees that are sound.

**Test:** `tests/programs/heap/store_past_a_block_fails_and_never_hangs.cc` and
`ticks/hangs_in_searches_callbacks_and_assembly.cc`; their reproducers hang at 04c87ab.
`tests/test_open_holes.py::test_max_ticks_stops_a_recursion_of_forks` is expected to fail.

**Cost:** A few comparisons in each small allocation, a `strlen` in each `strcpy`, and ten instructions in each turn of a loop in
assembly.

**Known issue:** `max_ticks` is for each task, so it does not stop a recursion of forks, nor a loop in a prebuilt library or a
file of assembly. Give such jobs a `--timeout`.
