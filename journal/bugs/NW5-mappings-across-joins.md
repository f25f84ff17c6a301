# NW5: stores to a shared mapping that a child had made or grown missed the file

**Status:** fixed

**Showed:** A child mapped a file that its parent had open under `/tmp`, or grew an inherited mapping, and stored there. Neither those
stores nor the parent's later ones reached the file. And `only` of part of a mapped output gave a false conflict.

**Cause:** H23's fix cut such a mapping off from its file in silence. It also asked only whether a mapping's first byte was kept.

**Fix:** That join fails the task, with the remedy. A scratch file that the child opened itself is still its own, and never merged. A child
leaves a mapping to its parent if any of it is kept.

**Test:** `tests/programs/files/childs_mapping_of_its_parents_scratch_file_fails.cc` and `only_keeps_part_of_a_shared_mapping.cc`, which
fail without the fix.

**Cost:** none.
