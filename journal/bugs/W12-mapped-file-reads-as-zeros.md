# W12: a mapped file read as zeros after `madvise` or `mremap`

**Status:** fixed

**Showed:** Both calls succeeded, and the file's bytes were gone.

**Cause:** A mapping is a copy on the heap, and nothing remembered of what.

**Fix:** `guest/linux/mappings.h` remembers, through renames, unlinks and joins. Siblings: `MADV_DONTNEED` rounds and refuses as Linux does, and
spares shared memory; `mremap` shrinks in place; a write-only descriptor is refused; a parent learns of a child's shared mapping.

**Test:** `tests/programs/files/mapping_remembers_its_file.cc`, `tests/programs/files/shared_mapping_that_cannot_be_kept_true_fails.cc`, which fail at
04c87ab.

**Cost:** `MADV_DONTNEED` on the program's variables, which was ignored, fails the task. So does asking for more of a scratch file that only a child
had.
