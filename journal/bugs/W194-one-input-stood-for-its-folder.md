# W194: With `--failed-in`, one input stood for all of its folder

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A run had `--input d/p=...` and `d/q=...`. A rerun with only `d/q` passed, with nothing fixed.

**Cause:** Only the first part of each name was compared.

**Fix:** Each earlier input must be given again, or lie in a folder that is given whole.

**Test:** `tests/commands/test_nothing_is_left_out.py::test_one_input_of_a_folder_does_not_stand_for_the_rest`.

**Cost:** None.
