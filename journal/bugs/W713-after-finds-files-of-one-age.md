# W713: `after` finds files that are all of one age

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** `make` in `after` kept a target that `before` had built, though the bench had since written its source. So a wrong result could pass.

**Cause:** No times were passed between the parts.

**Fix:** `before` and the bench each pass on the order in which they wrote. A time that `before` set to one no later than the images' is kept as it is.

**Test:** `test_after_finds_the_files_in_the_order_of_their_ages` in `tests/linux_commands/test_steps_ages_and_links.py`.
