# NOE2: leads waited for good for room that each other's answers took

**Status:** fixed

**Found by:** the author of NNX4's fix, by staging it.

**Showed:** Three disks of 96 MiB, and five answers of 35 MiB that were ready at once; each was to be purged as it ended. In one trial of two, none was saved in 330 s. Two answers of 52 MiB on different leads showed it too.

**Cause:** It came with the fixes of [NNX4](NNX4-a-waiting-job-crowds-out-small-ones.md) and NNI2. A lead keeps a waiting answer in its own vault. Before, the tries filled those disks, and the jobs were handed over and aborted until one fitted.

**Fix:** After a minute, a lead whose disk could not take a second such answer lets go of its copy. It writes it again once enough disks have room, or after a minute or two, at a random moment. Then all jobs ended in five trials of the first case, within four minutes, and in four of the second.
A node that has already pinned an answer keeps it until the job ends. Two tries that race for the last room can leave such pins; no trial got stuck on them. Making room, or `cancel`, ends any wait.

**Test:** `tests/durability/test_full_input_logs.py::test_a_lead_lets_go_of_a_waiting_answer_that_may_be_in_the_way_of_another`, which fails without the fix.

**Cost:** such a lead writes its answer again every two or three minutes while it waits, and may have to compute lost parts of it again.
