# NOM11: a count whose step goes through a local fails its parent

**Status:** fixed

**Found by:** a tester of NOM1's fix

**Showed:** A captured reference counted itself by `int step = up ? 1 : -1; counts[id] += step`, or by `up ? weight : -weight`. One child replaced it, and the parent failed, with the remedy. It worked at 17e3f3b, by a guess.

**Cause:** [NOM1](NOM1-a-count-by-a-flag-failed-its-parent.md)'s fix sees a negative amount only where it is written in place.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). The child's change is merged, however the count is written.

To take every amount that is no constant for either sign had been tried ([NOC2](NOC2-statistics-passed-for-a-count.md)).

**Test:** The `Step` case of `tests/semantics/test_closures.py::test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount`, which fails at 4659980.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
