# B3: an aborted replay was called a mismatch

**Status:** fixed

**Showed:** `replay` exited with 1 when its rerun was cancelled, and `replay --task` when it ran out of memory.

**Cause:** Any abort was taken for a difference.

**Fix:** Only a difference that was seen gives 1. An abort gives 4, with its reason. `replay --task` still keeps every earlier result, so it may need more `--memory` than the run did, and says so.

**Test:** `tests/debugging/test_replay.py::test_a_replay_that_is_aborted_is_no_mismatch`, which fails at 04c87ab.

**Cost:** None.
