# NG5: children waited for a home that had died

**Status:** fixed

**Showed:** From reading. They waited to be stolen, which takes eight times as long as moving their data last did.

**Cause:** A home was dropped only when a loan to it was late.

**Fix:** A home is dropped when its node is a suspect.

**Test:** `src/compute/schedule/scheduler_test.cc`: `DoesNotKeepChildrenForAHomeThatHasDied`, which fails without the fix.

**Cost:** None.
