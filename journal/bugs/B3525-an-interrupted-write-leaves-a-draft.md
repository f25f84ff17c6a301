# B3525: an interrupted backup or image leaves a hidden file of its size

**Status:** partly fixed

**Found by:** an independent tester of backups, and one of a newcomer's use

**Showed:** Each interrupted `export --all` or `tine image` left a `.tine-XXXXXXXXXXXXXXXX` with all that had been written. The image's half is part of B3401.

**Cause:** A draft had a name from its start, and only an error removed it.

**Fix:** A draft has no name until it is complete, on file systems that allow that. `tine image` also removes the earlier drafts of its file.

**Test:** `test_an_image_that_is_killed_leaves_nothing`, in `tests/linux_commands/test_borders_of_files.py`. For what is left, `test_a_backup_removes_the_drafts_of_an_interrupted_one` there is expected to fail.

**Cost:** One more sync for each report, image or export.

**Breaks:** P123.

**Known issue:** On a file system with no nameless files, such as NFS, an interrupted `export --all` leaves hidden `.tine-*` drafts in the backup; delete them while no export runs.
