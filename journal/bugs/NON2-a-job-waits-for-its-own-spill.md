# NON2: a job waits for good for room that its own spill takes

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** Three nodes had 64 MiB of memory, and one an empty disk of 96 MiB. A job with an answer of 50 MiB still waited for room after 170 s. At 17e3f3b it was aborted after 75 s.

**Cause:** The run's results stay in that node's spill until the run ends, and the answer needs as much again there. Since [NNI2](NNI2-a-full-disk-aborts-jobs-under-way.md)'s second fix, the answer is compared with the whole disk, which leaves the spill out.

**Fix:** A lead whose own vault has the whole answer, and that has waited a minute for other disks, ends the run's tasks on every node, which frees their spill.

**Test:** `tests/durability/test_full_input_logs.py::test_a_job_does_not_wait_for_good_for_room_that_its_own_spill_takes`.

**Cost:** If that lead is then lost, or must give up its copy, the next one runs again every task that was not saved.
