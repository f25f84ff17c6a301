# B1: one long name withheld the other outputs

**Status:** fixed

**Showed:** `--out` stopped at a name of 300 bytes, and wrote no later file and no result.

**Cause:** Linux takes 255 bytes in a part of a name, and the first error ended the loop.

**Fix:** Such a part is shortened round a hash, with a message. Any other file that cannot be written is reported after the rest have been.

**Test:** `tests/commands/test_user_files.py::test_names_that_are_too_long_for_linux_are_shortened` and `test_an_output_that_cannot_be_written_does_not_keep_back_the_others`, which fail at 04c87ab.

**Cost:** None.
