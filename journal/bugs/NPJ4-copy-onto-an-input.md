# NPJ4: `copy_file` replaced an input that it was told to skip

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** `copy_file("defaults", "config", skip_existing)` covered the input `config`, so the bench ran with the defaults. And `copy("/in/roms", "roms", recursive)`, which worked at 4659980, threw.

**Cause:** A copy onto an input's name first hid that input, whatever the source. A copy of a folder had already looked at the target.

**Fix:** Only a copy of that same input does so, and the library then looks again.

**Test:** `tests/semantics/test_files_and_folders.py::test_only_an_input_itself_can_be_copied_onto_its_name`.

**Cost:** None.
