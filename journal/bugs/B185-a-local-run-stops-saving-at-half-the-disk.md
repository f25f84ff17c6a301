# B185: a local run of a program's own forks stops saving at half of the disk

**Status:** fixed

**Found by:** An independent tester of the fix to H120, which caused it.

**Showed:** On a disk of 64 MiB, 300 children each wrote a file of 250 kB. The abort kept about 140, and left over 25 MiB free. Before that fix it mostly kept over 210.

**Cause:** `LoneProgress` counted every pack of a run that is no list as being on the disk twice, though the answer takes over its children's files where they lie.

**Fix:** The share of a pack that is its tasks' own files does not count, unless a later task makes a file of that name or the root drops the child. Text and appended bytes still count. That run now keeps 233.

**Test:** `tests/durability/test_room_for_an_abort.py`, the case `files`.

**Cost:** Each such task's result is decoded once more, and its files' names are kept in memory. Files that the root later removes may take over half of the disk until the answer is written.
