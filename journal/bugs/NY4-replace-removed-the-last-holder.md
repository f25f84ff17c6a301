# NY4: `replace` after `recover` removed the last holder of a run

**Status:** fixed

**Showed:** two vaults were lost, and the third holder was merely down. `replace` shut it out for good, and said that its data could be deleted.

**Cause:** the fix for [H19](H19-changes-that-never-end.md) removed any such node that the census waited for.

**Fix:** it waits, and names the run, while etcd lists an answer on that node which no other has put back. etcd may have forgotten the run too, so it also waits if those nodes and the disks known to be lost are three.

**Test:** `tests/one_answer/test_histories.py::test_replace_after_recover_does_not_remove_the_last_holder_of_a_run`, which fails at 247e310.

**Cost:** such a `replace` needs the node, or `remove --force`.

The wider rule of [NJ1](NJ1-replace-beside-old-disks.md) has since taken the place of these checks.
