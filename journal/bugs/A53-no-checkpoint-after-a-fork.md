# A53: a long task that has forked loses all its work since

**Status:** open

**Found by:** a reader of what the journal admits

**Showed:** Of two endless children, one had first forked and joined an empty task. It had no checkpoint by the time that its sibling had taken three.
The other admitted cases were not tried: state that grows quickly, a tight disk, tools, and a damaged checkpoint.

**Cause:** a checkpoint holds no forks or joins.

**Fix:** none. It needs a new kind of checkpoint.

**Test:** `tests/progress/test_waits_without_end.py::test_a_task_that_has_joined_its_children_takes_checkpoints`, which is expected to fail.

**Cost:** none.

**Breaks:** P100.

**Known issue:** A task takes no checkpoint after its first fork, or while it grows by over 10 MB a second, so it repeats that work if its node is lost.

**In full:** A task takes no checkpoint after its first fork, or while it grows by over 10 MB a second. If its node is lost, it repeats that work.
