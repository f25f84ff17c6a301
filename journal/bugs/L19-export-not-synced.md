# L19: `export` was not synced, and one that failed destroyed the last

**Status:** fixed

**Showed:** Export, `rm`, a power cut: the run was gone and the file empty. And an export from a damaged home cut short the sound one of the same name.

**Cause:** `WriteUserFile` truncated the file first, and synced nothing.

**Fix:** It writes a draft, syncs it, renames it and syncs the folder. So do `--result` and `--junit`; the files of `--out` are synced together. Pipes, `/dev/stdout` and files that cannot be replaced are written in place.

**Test:** `tests/commands/test_user_files.py::test_what_is_handed_over_is_synced_with_its_folders` and `test_an_export_that_fails_leaves_the_last_one`, which fail at 04c87ab.

**Cost:** Commands wait for the disk, and need room for both files. A command that is killed may leave a draft, `.tine-*`.
