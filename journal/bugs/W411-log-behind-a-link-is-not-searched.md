# W411: a command's log that is a symbolic link is not searched

**Status:** fixed

**Found by:** an independent tester of commands.

**Showed:** With `logs = ["*.log"]`, a test passed although `b.log`, a link to the log of its run, had an Icarus error. Another log matched the glob, so nothing was missed by name.

**Cause:** The kernel sent only regular files to the node, and left links out in silence.

**Fix:** A link that leads to a file which the test wrote is sent as that file. A link to a file that is still as in its image is no evidence, and neither is that file. Links to folders are not followed.

**Test:** `test_a_link_to_a_file_that_the_test_wrote_is_judged_and_delivered` in `tests/linux_commands/test_lists_of_commands.py`.

**Cost:** Such a file is delivered under each of its names.
