# NJ1: `replace` after `recover` removes the last holder of a run if the other disks are old

**Status:** fixed

**Showed:** on three real nodes, twice in two tries. Two were put back to copies of their disks from before an acknowledged run, and the third was merely down. After `recover`, `replace` removed it and said that its data could be deleted. `wait` then said that it cannot tell whether there was such a run, and the node could not be started.

**Cause:** the fix for [NY4](NY4-replace-removed-the-last-holder.md) counts the disks that the census found lost. An old disk has its mark, so it is not among them; and etcd has forgotten the run too.

**Fix:** nothing can show that a disk is not old. So `replace` never removes a node that the census waits for, and NY4's two checks have gone. It says why for 45 s, and then exits with 4. That takes back part of [H19](H19-changes-that-never-end.md).

**Test:** `tests/one_answer/test_histories.py::test_replace_after_recover_spares_the_last_holder_beside_two_old_disks`, which fails at 76b2526.

**Cost:** after `recover`, a node that is gone takes `remove --force`.
