# L113: What children wrote was lost or misplaced

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** With a `freopen` before each fork, all children's lines were in the last log. After children's `pwrite` to a scratch file, the parent read its old bytes. After a conflict, a mapped file lacked the stores of the children joined before it.

**Cause:** Text went to what the parent's descriptor was at the join. Only a position in a scratch file was known to be lost, and only after `write`. Mappings were written back only before a call's first join.

**Fix:** A fork holds the files that stdout and stderr were. A child's change to an inherited scratch file comes with its join as a move does, and reading that file then fails the parent by name; `stat` still gives the size of the parent's own copy. From rules 14 every conflict returns to the runtime, which writes its mappings back.

**Test:** In `tests/programs`: `text/goes_to_the_file_that_it_inherited.cc`, `files/scratch_file_that_a_child_changed_cannot_be_read.cc` and `conflict/earlier_stores_to_a_mapped_file_are_kept.cc`.

**Cost:** A program that meant to drop its children's changes to a scratch file, and reads it again, must fork with `only(...)`.

**The first fix was too narrow:** a parent still missed a child's change by `stat`, and so by `copy_file` of a file that was empty at the fork. Its stale copy now takes the size that the child left.
If two tasks have resized it, asking for its size fails by name; `std::filesystem::exists` and `access` still answer. `tests/semantics/test_stale_scratch_files.py`. [A19](A19-a-join-drops-names-and-pipes.md) has the siblings.
