# W711: `outputs` hides the errors in a test's own stdout.log

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** `command = "vvp sim.vvp > stdout.log"` failed for its `$error`, but passed once it had `outputs = ["*.xml"]`. So did a bench with steps that wrote such a file.

**Cause:** Files named `stdout.log` and `stderr.log` are judged as the text is. `outputs` kept only those that `logs` and `expect` name, and dropped these before the verdict.

**Fix:** One function lists the files that are searched, and `outputs` keeps them all.

**Test:** `test_outputs_never_hide_text_that_was_sent_to_the_name_of_its_log` in `tests/linux_commands/test_lists_of_commands.py`, and the case `chosen` of W710's test.
