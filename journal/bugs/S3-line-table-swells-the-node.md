# S3: a small program file made libdw, inside the node, ask for 64 GiB

**Status:** fixed

**Showed:** one job ended node after node. A client that waited for it swelled too.

**Cause:** to name the line of a crash, the node gave the program's line table to libdw, which spells out every path.

**Fix:** nodes no longer call libdw. `program/source_lines.cc` walks the table in place, in linear time, and keeps 32 bytes for each unit; a limit on memory would not do, since the line is part of the answer. It agreed with libdw at 41,000 addresses of seven programs, in DWARF 2, 4 and 5. A client's backtrace still needs libdw, and calls it in a process of its own with 192 MiB and 20 s; past that it shows functions without lines.

**Test:** `tests/isolation/test_hostile_programs.py::test_forged_debug_information_swells_neither_a_node_nor_its_client`, which fails at 04c87ab.

**Cost:** a fork for each backtrace.
