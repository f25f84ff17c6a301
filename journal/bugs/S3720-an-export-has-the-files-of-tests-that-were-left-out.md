# S3720: an export of one test has the files of the tests that its run left out

**Status:** open

**Known issue:** If a run had only some of a list's tests, as with `--only`, `export --task` of a command or of a bench with steps has the other tests' files; export it from a run of the whole list.

**Breaks:** P120.

**Found by:** an independent tester of [S3202](S3202-diagnoses-and-exports-show-too-much.md)'s fix.

**Showed:** After `tine run --only b`, the export of `b` had every byte of the programs of `a` and `secret`.

**Cause:** The files to blank are those that the saved list's other tests name, and that list has only the chosen tests. The image has the whole folder.

**Tried:** Nothing yet, but the export now warns. A submission could record the paths that any test of the list's file names.

**Test:** `tests/linux_commands/test_export_after_choice.py`.
