# A19: A join dropped what the child did to names, attributes and pipes

**Status:** fixed

**Found by:** reading what the manual admits.

**Showed:** A child left `/tmp/failed`, or wrote its verdict to a pipe. Its parent found neither, and the job was `ok`. Removals, `chmod`, times, links and empty folders went the same way.

**Cause:** All of that is in the runtime's private memory, and the will said nothing of it.

**Fix:** The will lists each path that the child changed, as the child left it, and the parent does the same. A new scratch file comes without its bytes, so reading it fails by name.
What a child left in a pipe is added at the join. A join no longer empties a `FILE` that has read ahead in a pipe. A child's `setenv`, locale and `fclose` stay its own, as after Linux's `fork`.

Merging the bytes too was weighed. Siblings that each use one scratch name would conflict, and every forgotten temporary file would cross the network.

**Test:** In `tests/programs/files`: `names_and_attributes_come_with_the_join.cc`, `scratch_file_that_children_left_is_never_false.cc` and `what_a_child_leaves_in_a_pipe_comes_with_the_join.cc`.

**Cost:** A child looks up each name that it made once more as it ends; not measured. Later children inherit the names that earlier ones left in `/tmp`, and must empty such a file before they read it.
