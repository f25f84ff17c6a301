# S3721: who sees a diagnosis does not follow `assign`

**Status:** fixed

**Found by:** an independent tester of [S3202](S3202-diagnoses-and-exports-show-too-much.md)'s fix.

**Showed:** A group still saw a diagnosis that named a run which `assign` had taken from it. A run's new owner saw none, which that fix had caused; the tester called that half B3722.

**Cause:** A diagnosis had a copy of its runs' owners and groups, from when `why` ran.

**Fix:** It names each of those runs too, and `assign` rewrites every diagnosis that tells of one.

**Test:** `tests/isolation/test_diagnoses_after_assign.py`.

**Cost:** Each batch of an `assign` reads every run's entry once. That was not timed.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [S3951](S3951-a-restored-diagnosis-undoes-assign.md).
