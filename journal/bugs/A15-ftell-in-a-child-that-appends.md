# A15: `ftell` in a child that appends is wrong, and the run is `ok`

**Status:** fixed

**Found by:** [a check of new rules](../new-rules-check.md).

**Showed:** Each child noted `ftell` or `fstat` and appended a record. All had the same offset.

**Cause:** As in [W113](W113-a-child-is-told-a-false-position.md). The manual stated it as a rule, and a test asserted such an offset.

**Fix:** The join fails the parent if the position was false: see W113.

**Test:** `tests/programs/files/a_false_position_fails_the_join.cc`.

**Cost:** As for W113.
