# W714: a step's link to an old file satisfies `logs` and `expect`

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** `ln -s golden signature` in a step passed a test that wrote no signature. The same line failed a test that is a command.

**Cause:** Each new link to a file became an output, so that the next part could read it.

**Fix:** Links are passed on as links. One becomes an output only if it leads to a file that some part wrote.

**Test:** `test_a_link_is_evidence_just_where_it_is_for_a_command` in `tests/linux_commands/test_steps_ages_and_links.py`.
