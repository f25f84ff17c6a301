# S3701: files in a folder of mode 700 are shared with the group, and links now pull them in

**Status:** open

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A file of mode 644 in a folder of mode 700 came into Alice's run by a link, `image`, `files` or `--input`. Bob, of her group, printed it with a rerun. The ways by a link were new in 0.8.0.

**Cause:** A file was judged by its own mode, and by those of the folders below a packed one, but not by the rest of the path to it.

**Fix:** None yet.

**Test:** `tests/linux_commands/test_a_closed_folder_is_shared.py`, where what is left is expected to fail.

**Cost:** None.

**Breaks:** P120.

**Known issue:** A file that is private only because its folder has mode 700 is shared with the run's groups if it comes by a link, `image`, `files` or `--input`; give the file mode 600.
