# A19: A join dropped what the child did to names, attributes and pipes

**Status:** fixed

**Found by:** reading what the manual admits.

**Showed:** A child left `/tmp/failed`, or wrote its verdict to a pipe. Its parent found neither, and the job was `ok`. Removals, `chmod`, times, links and empty folders went the same way.

**Cause:** All of that is in the runtime's private memory, and the will said nothing of it.

**At first:** The will lists each path that the child changed, as the child left it, and the parent does the same. A new scratch file comes without its bytes, so reading it fails by name.
What a child left in a pipe is added at the join. A join no longer empties a `FILE` that has read ahead in a pipe. A child's `setenv`, locale and `fclose` stay its own, as after Linux's `fork`.

Merging the bytes too was weighed. Siblings that each use one scratch name would conflict, and every forgotten temporary file would cross the network.

**Its test was:** In `tests/programs/files`: `names_and_attributes_come_with_the_join.cc`, `scratch_file_that_children_left_is_never_false.cc` and `what_a_child_leaves_in_a_pipe_comes_with_the_join.cc`.

**Its cost was:** A child looks up each name that it made once more as it ends; not measured. Later children inherit the names that earlier ones left in `/tmp`, and must empty such a file before they read it.

**A tester of the fix found more.** The tests are in `tests/semantics`.

- A removal went by path, and took a file that the parent had written since the fork. Such a file now stays. `test_removal_of_a_scratch_file.py`.
- What a folder held was adopted before the removal of what had its name. Removals now come first. `test_replaced_folder.py`.
- Bytes that a child took from a pipe's `FILE` came twice. They now count as taken from the pipe. `test_buffered_pipe.py`.
- Siblings that each made one file left it no size, so a later `stat`, `nftw` or `copy_file` failed. One made with `O_TRUNC` or by `rename` now replaces its rival, and `copy_file` needs no size of its target. `test_sound_uses_of_inherited_state.py`.
- A failed child wrote no will, and the node would pass none on. It now leaves the part that refers to no memory, after its last flush. `test_silent_losses_at_a_join.py`.
- A child's removal of an input stayed its own. It now comes with the join. The same file.

Seen once each, and not fixed: `poll` shows bytes that a child took from a pipe; a child's write does not change a time of modification that its parent set; and looking up `/tmp/w/f` fails the parent if one sibling left that, and the next a file `/tmp/w`.

**Fix:** `poll` on a pipe with no position fails as `read` does. A write to a file that has times notes them for the will, and so do a child's text and stores through a mapping. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_silent_losses_at_a_join.py`.
