# W5: two tasks' descriptor numbers collided

**Status:** fixed

**Showed:** One log of 576 was empty: closing an earlier child's stream closed the task's own file.

**Cause:** Each task took its numbers from a range chosen by a hash of its name, and the ranges were taken to differ.

**Fix:** Each depth has its own numbers, and a child's will names those that it left open. Nobody after that join gives them out again. No hash is
involved. A child's first numbers now also fit in an `fd_set`. A child's `FILE` on a number that it chose with `dup2` is marked as the child's too.

**Test:** `tests/programs/files/closing_a_childs_stream_harms_no_other_file.cc`, which fails at 04c87ab.

**Cost:** The rules' version rises to 9. A child that leaves a file open has a will, even under `only`. The root's numbers skip from 511 to 1,024.
`dup2` to a number that a child has left open fails the task.
