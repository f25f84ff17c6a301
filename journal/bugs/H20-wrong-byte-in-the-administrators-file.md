# H20: one wrong byte in the administrator's file was spread

**Status:** fixed

**Showed:** The first change of a cluster gave a wrong address a checksum, and every node took it.

**Cause:** A file that no command has changed has no checksum, and was the basis of the first change without being compared.

**Fix:** The first change is refused unless the file equals that of the node which is asked. Later changes start from what the cluster has.

**Test:** `tests/one_answer/test_identity.py::test_a_wrong_byte_in_the_administrators_first_file_is_not_spread`, which fails at 04c87ab.

**Cost:** An edit before the first change must be made in every copy.
