# W115: a direct start reads a mix of two files, or takes what it cannot read for absent

**Status:** fixed

**Found by:** an independent tester of the clients, and a reviewer of what Tine assumes of its host.

**Showed:** A file that was replaced while open gave its old start and its new rest. A folder that could not be listed was empty, and the bench passed. Nothing was said of an outside file
that was looked for by `stat`, after 16 other misses or as `/dev/fd/N`, or was made by its absolute path.

**Cause:** Each read opened the file by its name. Listing ignored errors, and hid pipes and dangling links. The message came from the run's warnings, of which only the first few are kept.

**Fix:** A read names the file by its device, inode and time of birth. The command holds the last 256 files open, and aborts the run, by name, if an older one has been replaced. The program gets `EACCES`
where Linux gives it; a disk's error aborts the run. Each miss outside the folder is a logged call, but for the files that the C library seeks by itself.

**Test:** `test_an_open_file_that_is_replaced_is_never_read_in_its_place` and the three after it, in `tests/commands/test_direct_start_files.py`.

**Cost:** A logged call for each outside path that is missed, and up to 256 descriptors. Not measured.
