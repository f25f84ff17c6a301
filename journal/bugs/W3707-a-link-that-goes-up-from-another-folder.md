# W3707: a link whose target has `other/..` is broken for the test

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A link to `build/../cases`, as a makefile makes it, was broken for the test, which listed no cases and passed.

**Cause:** The client followed `build/..` though no image had `build`, found the end, and packed nothing of the way.

**Fix:** A link counts as followed only if the images have every folder that it goes up from. Otherwise its way is packed.

**Test:** `tests/linux_commands/test_a_link_that_goes_up_from_another_folder.py`.

**Cost:** None.
