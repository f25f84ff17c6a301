# W3725: an exported test runs on zeros, if it fails without printing what it read

**Status:** fixed

**Found by:** an independent tester of [S3202](S3202-diagnoses-and-exports-show-too-much.md)'s fix, which caused it.

**Showed:** A test read a file that another test's `files` named, and failed with only an exit code. Its export succeeded, and there it had read zeros.

**Cause:** The export compared only the test's verdict and outputs, which the zeros left the same.

**Fix:** A blanked file has a mode of its own. To open or run it fails the test by name, and the export is then refused.

**Test:** `test_a_test_that_quietly_uses_anothers_file_is_not_exported_without_it` in `tests/linux_commands/test_export_of_one_test.py`.

**Cost:** A run of 0.7.0 keeps that release's kernel, which only denies the read. There a test that hides the denial too, and fails all the same, is still exported.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3952](W3952-chmod-unmarks-a-withheld-file.md).
