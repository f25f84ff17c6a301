# W123: `diff` exited with 0 for runs that differ

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With three objects of a model, an enum under `--trace-fst`, a `--from` after the end, or two aborted runs, `diff` said that all was the same. With the enum or `--hierarchical`, whole sets of signals were missing without a word.

**Cause:** Each part passed over what it had not seen or understood, and `diff` took no difference for proof.

**Fix:** The runtime remembers each object that it has evaluated. The link reads enums' declarations and a hierarchical build's own list of files, and marks a trace that it could not read.
`diff` exits with 2, and names them, if there are things that it did not compare. It compares large memories when nothing else differs, and aborted runs' files and verdicts.

**Test:** `tests/debugging/test_diff_of_tests.py`, all of which fails without the fix.

**Cost:** `diff` of equal tests now reads all large memories at each evaluation. Designs that differ in their signals, or have queues, get exit code 2 where they got 0. A run of rules 13 with two live objects of a model has no RTL names.
