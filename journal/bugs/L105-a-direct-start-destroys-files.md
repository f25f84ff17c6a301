# L105: a program that is started directly destroys its user's files

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** With exit code 0, a link's target was overwritten, a log that was written through a link was deleted, `link/../x` was the wrong file, appends side by side wiped
each other out, and hard links were broken. Ctrl-C destroyed a file that had been moved aside, and a folder could not take a file's name.

**Cause:** The command was given a final state, and guessed the operations: it renamed each output into place, and then made the removals. The program was told nothing of links, so one file had many names.

**Fix:** The runtime resolves the user's links itself, and logs each change. The command reads them from the run's input log, tries them on a model of the folder, and then makes them in order.
See [the design](../direct-delivery.md).

A second tester found three faults in that fix, now mended. Ctrl-C made a removal without the write that followed it. Another process's file was deleted if the program had written, and then removed, that name.
Benches side by side were refused for making the same link or rename.

**Test:** `tests/commands/test_direct_start_files.py`, whose first test compares seeded series of calls with a plain build.

**Cost:** A program of an earlier release must be linked again to use the folder; its saved runs still replay. One more logged call for each file that is written, and the log is read back at the end.
A large file that replaces another is copied, where it was linked into place. Files behind a link out of the folder have other names in the run. Not measured.
