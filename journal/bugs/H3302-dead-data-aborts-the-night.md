# H3302: deleted files, saved logs, an image's pages and holes are never freed

**Status:** open

**Known issue:** Files that benches delete, logs that are saved, and what commands have read of an image stay on a node until the run ends, and can abort it; split the list, or give nodes more memory and disk.

**Breaks:** P155, P64.

**Found by:** independent testers of limits and of commands.

**Showed:**

- 44 benches each wrote 30 MB and removed it. On a disk of 1 GiB, all were given up from about the 35th.
- 80 tests each printed 35 MB, which is stored in 0.4 MB. Disks of 2,500 MiB were full by about the 70th.
- 16 commands each read another file of 20 MB, one at a time. On 256 MiB the run was aborted after ten.
- A command left a sparse file of 100 GiB. It was given up for memory, after 29 s.

**Cause:** (from reading the code) Only a command's removed files are retired, and not a bench's or a step's. Nothing retires what `PackSaver` has saved. `ImageMemory` never drops a chunk. The end of a test goes by each file's length, holes and all.
Chunks that were overwritten, and blocks that two tasks made, stay too: see [H501](H501-undelivered-long-files-fill-the-disk.md).

**Fix:** none has been tried. When a test ends, free its scratch and deleted files, and whatever is safe in packs. Let an image's unused chunks go.

**Test:** `test_tests_that_each_read_another_file_of_the_lists_folder` in `tests/bounds/test_lists_that_fit.py`. The other cases have none.
