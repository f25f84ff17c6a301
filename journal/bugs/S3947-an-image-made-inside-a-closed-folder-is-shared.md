# S3947: an image that is made inside a closed folder is shared

**Status:** fixed

**Found by:** an independent tester of recent fixes, past that of [S3701](S3701-a-closed-folder-is-shared.md).

**Showed:** `cd keys; tine image -o ../own.img token`, with `keys` of mode 700 and the list elsewhere. Bob prints the token with a rerun. 0.7.0 has no private runs of this kind.

**Cause:** image_command.cc exempts the current folder, even if the image is written outside it.

**Fix:** Only the folders that also hold the image are exempt, since those guard it as well as they do the files.

**Test:** `tests/linux_commands/test_what_a_submission_takes.py`.

**Cost:** An image that is written outside a closed home, from files in it, makes its runs private, and `tine image` warns of that.
