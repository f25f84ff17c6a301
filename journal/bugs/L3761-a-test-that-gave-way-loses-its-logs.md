# L3761: a test that gave way to urgent work loses logs when it is stopped

**Status:** open

**Found by:** an independent tester of the fix of L3540.

**Showed:** A run with a higher priority took a test's slot. After a cancel of its run, a command had no `sim.log`, and nor had a bench that had waited for over 15 s. After `cancel --task`, a bench had no text either.

**Cause:** A command's kernel hands over its files only as it ends, and a parked one is not ended for a look. `StoppedTests::Parting` keeps only the text of old last words, since a later attempt may have shown other bytes of a file.
A cancel of one test asks only the node that has it on loan, and is not given last words.

**Fix:** None yet. The lead would have to be told that a view is old, and to ask every worker.

**Test:** `tests/durability/test_stopped_while_it_waits.py` is expected to fail.

**Cost:** None.

**Breaks:** P157.

**Known issue:** A test that is stopped while it waits for a core, having given way to other work, may keep only its text, or with `cancel --task` only what had been shown.
