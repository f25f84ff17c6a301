# H862: a run that waits for memory sleeps through its `--timeout`

**Status:** fixed

**Found by:** `test_a_given_log_is_charged_to_its_run`, in `tests/bounds/test_memory_bounds.py`, which failed once on a loaded host.

**Showed:** of eight runs with a `--timeout` of 60 s that each needed a node for a second, one met another four times. It was aborted after a pause of 26 s, in which the node was idle.

**Cause:** the [pause](../crowding.md) doubles with each epoch, and took no notice of the timeout. The first four add up to between 30 and 90 s.

**Fix:** a pause takes at most a quarter of the time that is left, but is never shorter than the first. The pauses now leave room for at least eight tries in a minute, where it was four or five.

**Test:** `src/cluster/node/memory_pause_test.cc`, and the one that found it, unchanged.
