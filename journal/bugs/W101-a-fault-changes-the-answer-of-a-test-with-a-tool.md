# W101: A fault changed the answer of a test that has a tool

**Status:** fixed

**Found by:** an independent tester of interrupted tests

**Showed:** A solver that was started again repeated its warnings. A test whose node was restarted during a long solve got `timeout`. A wrapper script's "Killed" was logged as the solver's reply, and failed the test.

**Cause:** Only a fresh tool's stdout was matched with the log. A checkpoint saved the time of a running tool, whose successor then spent it again. A reply could be committed, and its task end, before the tool's exit status was known.

**Fix:** A fresh tool's stderr is skipped up to the logged line and column, and the rest is kept. A checkpoint saves only the time of tools that have ended, and a fresh tool's counts in full. Before a commit, each tool that has written must be [seen not to be on its way out](../last-words-of-tools.md).

**Test:** `tests/progress/test_tool_faults_change_nothing.py`.

**Cost:** A commit after a reply reads `/proc` twice. It waits for up to 0.2 s of the tool's work if that is still busy, or 3 s if it sleeps. Not measured.

**The first fix was wrong:** an independent tester of it found that the wait that confirms a tool's reply counted towards `timeout`, and fired the task's alarms. That time is now taken off both. `test_confirming_a_tool_costs_a_test_nothing.py`.
