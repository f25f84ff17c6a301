# W3707: a link whose target has `other/..` is broken for the test

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A link to `build/../cases`, as a makefile makes it, was broken for the test, which listed no cases and passed.

**Cause:** The client followed `build/..` though no image had `build`, found the end, and packed nothing of the way.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_a_link_that_goes_up_from_another_folder.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P140.

**Known issue:** A link whose target goes up from a folder that no image has, such as `build/../cases`, is broken for the test, so a suite can miss its cases; link to the real path.
