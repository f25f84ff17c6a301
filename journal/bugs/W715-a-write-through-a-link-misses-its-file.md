# W715: a bench's write through a link of `before` misses the file

**Status:** fixed

**Found by:** an independent tester of commands and steps.

**Showed:** After `ln -s real link`, the bench wrote `link`, and `after` found `real` as it had been. So a wrong result could pass.

**Cause:** Links to files were passed on as copies.

**Fix:** Symbolic links stay links. The bench has a copy only for one that it cannot follow, and fails by name if it writes that. So does a part that writes a file which `before` left with a hard link.

**Test:** `test_a_write_through_a_link_reaches_its_file_or_fails_by_name` in `tests/linux_commands/test_steps_ages_and_links.py`.
