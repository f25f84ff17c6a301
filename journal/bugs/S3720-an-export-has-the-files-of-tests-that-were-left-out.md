# S3720: an export of one test has the files of the tests that its run left out

**Status:** fixed

**Found by:** an independent tester of [S3202](S3202-diagnoses-and-exports-show-too-much.md)'s fix.

**Showed:** After `tine run --only b`, the export of `b` had every byte of the programs of `a` and `secret`.

**Cause:** The files to blank are those that the saved list's other tests name, and that list has only the chosen tests. The image has the whole folder.

**Fix:** A list with commands records the real paths that any test of its file names, chosen or not, with wherever their links lead. An export blanks whatever an image has at those, for any seed, unless the test has the same bytes.
A run of an earlier release has no such record, so its export still warns.

**Test:** `tests/linux_commands/test_export_after_choice.py`.

**Cost:** A submission resolves each such path, and lists the folders among them. The saved list is longer by those paths.
