# W151: a test passed on another file than its own, or without its arguments

**Status:** fixed

**Found by:** An independent tester of the clients.

**Showed:** A test's `program.hex` was a link to a file that had not been built. It ran the top's file of that name, and passed. And `--failed-in` passed with nothing fixed, if the night's `-- +strict` or `--input` was not given again.

**Cause:** A broken link was left out of every folder but `expect`'s (W104). A rerun took the command's arguments and inputs even if it had none (W108).

**Fix:** A broken link refuses the list if it would have covered a file. Others stay harmless, as an editor's locks are. A rerun has the run's arguments unless it is given others. Its inputs may be what was fixed, so they must be given again.

**Test:** `tests/commands/test_nothing_is_left_out.py`.

**Cost:** A rerun cannot have no arguments, or no inputs, where the run had some.

**Found by a tester of the fix, and mended:** A broken link to a folder still uncovered files, and one input that was given again stood for all.
