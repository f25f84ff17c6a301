# NNX4: a job that waits for room keeps filling what room there is

**Status:** fixed

**Found by:** a reader who attacked the fix of NNI2.

**Showed:** Staged. One disk of three had 25 MiB left, and a job waited to save 40 MiB. Five of twelve jobs of 1 MiB then gave 4, and said that the disk was full.

**Cause:** It came with the fix of [NNI2](NNI2-a-full-disk-aborts-jobs-under-way.md). Each try sent the results until the disk refused, and that part was freed only some seconds later.

**Fix:** Before it sends an answer of over a MiB, a lead asks the holders what room they have. If one has less than the whole, it asks which chunks that one lacks, so results that share chunks with saved runs still fit. A node without room is passed over as if it had refused. A waiting input log is likewise tried only when enough disks have room for it.

**Test:** `tests/durability/test_full_input_logs.py::test_a_job_that_waits_for_room_leaves_what_there_is_to_small_jobs`, which fails at 17e3f3b.

**Cost:** a new message, and one more round trip to save such an answer. A file system that compresses must have room for the answer as it is, and blocks that are reserved for root do not count.
