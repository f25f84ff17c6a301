# S3701: files in a folder of mode 700 are shared with the group, and links now pull them in

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** A file of mode 644 in a folder of mode 700 came into Alice's run by a link, `image`, `files` or `--input`. Bob, of her group, printed it with a rerun. The ways by a link were new in 0.8.0.

**Cause:** A file was judged by its own mode, and by those of the folders below a packed one, but not by the rest of the path to it.

**Fix:** `IsInClosedFolder` looks at each folder on a file's real path, for inputs, `files`, packed folders, the ends of links, image files and `tine image`. Folders that also hold the list do not count, nor, with no list, those that hold the program or the current folder. The program is judged by its own mode.

**Test:** `tests/linux_commands/test_a_closed_folder_is_shared.py`.

**Cost:** One `stat` for each such folder and file given; not timed. A run whose list is outside a closed home, and which takes a file from it, is now private, and so is one with an input in a folder of `mktemp -d`, unless it is submitted from there.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [S3947](S3947-an-image-made-inside-a-closed-folder-is-shared.md) and [S3948](S3948-private-included-and-live-files-are-shared.md).
