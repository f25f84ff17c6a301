# NNI5: without etcd, a holder that missed an `rm` serves the run

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 8127, at c401c62. `rm` exited with 0, and a holder was killed at that moment. It was started again, and the other four nodes were killed. It then gave the run's right answer. That breaks P58; etcd had not gone back.

**Cause:** From the record and the test. `rm` does not wait for every holder to hear of it, and without etcd a holder answers from its own manifest, as P39 demands.

**Fix:** none yet. A holder that is alone cannot know what it has missed, so `rm` would have to wait for all three, or say that it has not reached one.

**Test:** `tests/test_removal_missed_by_a_holder.py`, expected to fail. There the holder is down before the `rm`.

**Cost:** none.

**Known issue:** While etcd is away, a node that was down during an `rm`, or went down just then, may still give out that run. The answer is right, and the run is gone again once etcd is back.
