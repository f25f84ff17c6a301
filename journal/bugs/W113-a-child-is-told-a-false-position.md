# W113: a child is told a false position or end of a file, and a conflict names the wrong task

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** Children that noted `ftell` and appended a record all had one offset. A child found the end at once in a file that was its parent's stdout, and its lines, written as stdout and by name,
changed their order. After an append, a conflict's `other` was the task that had joined it.

**Cause:** Appends land at the join, and nothing compared that place with what the child had been told. A redirected stdout is a stream of text in a child, which its join adds before all other appends.
`OutputFile::maker` meant both a file's owner and the origin of its blobs.

**Fix:** A child's result names the ends that it was told of, and its parent fails, by name, if one is false at the join. System calls could not say who was asking: `fopen` seeks to the end by itself,
and `ftell` often makes no call. So `ftell`, `fgetpos`, `lseek` and `fstat` are wrapped. `stat` by name is not, since that is how programs ask whether a file exists; like a read, it describes the child's snapshot.

Once a child appends by name, its redirected streams append too. A read that would miss its own text fails it.

A `first_maker` beside each file's `maker` mended the conflict, and was undone. Its 40 bytes, in each copy of the list of files, aborted a job of 72,000 files that fits in 128 MiB
(`tests/bounds/test_unjoined_children.py`). So results and tables of files have a side table, `first_makers`, of only the files that were appended to.

**Test:** In `tests/programs/files`: `a_false_position_fails_the_join`, `true_positions_and_the_librarys_own_seeks_are_fine`, `a_redirected_file_keeps_the_order_of_a_childs_writes` and
`a_child_cannot_miss_its_own_text_in_a_redirected_file`. And `tests/semantics/test_maker_of_a_file.py`.

**Cost:** Three added fields and a call, under rules 14. Children that ask only to see whether a shared log is empty now fail their parent too. Speed was not measured.
