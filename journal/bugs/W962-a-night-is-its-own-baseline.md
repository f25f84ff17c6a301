# W962: a gate could pass by comparing a night with itself

**Status:** fixed

**Found by:** trying baselines from the manual.

**Showed:** `tine wait --night N --baseline N --fail-on new` could exit with 0 when a job had been submitted twice in that night.

**Cause:** one run of the job was the baseline of the other.

**Fix:** that pair of flags is refused.

**Test:** `test_only_what_the_baseline_lacked_is_new` in `tests/commands/test_history.py`.
