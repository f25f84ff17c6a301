# NNX4: a job that waits for room keeps filling what room there is

**Status:** open, not tried

**Showed:** Staged. One disk of three had 25 MiB left, and a job waited to save 40 MiB. Five of twelve jobs of 1 MiB then gave 4, and said that the disk was full.

**Cause:** It came with the fix of [NNI2](NNI2-a-full-disk-aborts-jobs-under-way.md). Each try sends the results until the disk refuses, and that part is freed only some seconds later.

**Fix:** None yet. To try only when a disk has room for all would miss results that share chunks with saved runs. And two leads that each wait for room on the other's disk hand over only because the tries fill those disks.

**Test:** `tests/test_full_input_logs.py::test_a_job_that_waits_for_room_leaves_what_there_is_to_small_jobs`, which is expected to fail.

**Cost:** none.

**Known issue:** While a job waits for room, smaller jobs that would fit may be refused because a disk is full. Make room, or cancel the waiting job.
