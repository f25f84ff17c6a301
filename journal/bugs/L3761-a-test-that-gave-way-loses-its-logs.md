# L3761: a test that gave way to urgent work loses logs when it is stopped

**Status:** fixed

**Found by:** an independent tester of the fix of L3540.

**Showed:** A run with a higher priority took a test's slot. After a cancel of its run, a command had no `sim.log`, and nor had a bench that had waited for over 15 s. After `cancel --task`, a bench had no text either.

**Cause:** A command's kernel hands over its files only as it ends, and a parked one is not ended for a look. `StoppedTests::Parting` keeps only the text of old last words, since a later attempt may have shown other bytes of a file.
A cancel of one test asks only the node that has it on loan, and is not given last words.

**Fix:** A test [leaves its whole files](../endings.md#an-attempt-leaves-its-files-on-its-way-out) as it gives way, and a command is ended for that even while it is parked. A cancel of one test asks every worker. A view says that it is old, and then what a later attempt has shown comes first.

**Test:** `tests/durability/test_stopped_while_it_waits.py`, and `tests/durability/test_random_endings.py`, whose oracle is a plain run. The old case of a command had failed in its set-up.

**Cost:** A command that gives way first copies its files from its kernel to its node's cache, where they stay until the run ends.
