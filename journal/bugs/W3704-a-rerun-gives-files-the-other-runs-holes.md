# W3704: a rerun that mixes two runs gives one's files the other's holes, permissions and times

**Status:** fixed

**Found by:** an independent tester of the fixes to commands' files and clock

**Showed:** `rerun --inputs-of` and `--program-of` gave one run's files the other's holes and modes, so `cp` wrote zeros for data, and `why` blamed images that had not changed. It was new in 0.8.0.

**Cause:** Files' traits are kept beside the kernel, and went with the program, while their bytes went with the inputs.

**Fix:** Only the kernel, the folder and the images go with the program.

**Test:** `tests/linux_commands/test_a_rerun_gives_files_the_other_runs_holes.py`.

**Cost:** None.
