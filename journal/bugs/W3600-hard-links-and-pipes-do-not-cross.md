# W3600: hard links and named pipes do not reach a test from the host, nor pipes a later step

**Status:** open

**Found by:** an independent tester of outside suites, and the developer of W3116

**Showed:** Two names of one file in the list's folder are two files for a command, so a write to one misses the other. A named pipe that `before` made is not there for `after`.

**Cause:** An image has neither. The kernel reads a folder only when it is used, so it does not know a file's other names.

**Fix:** None yet. Entries that share their contents could share an inode.

**Test:** `test_borders_of_files.py::test_hard_links_and_named_pipes_are_kept`, which is expected to fail.

**Cost:** None.

**Breaks:** P140, P142.

**Known issue:** A command finds your hard links as separate files, and no named pipe of yours or of an earlier step; use symbolic links, and make pipes in the step that uses them.
