# NOM11: a count whose step goes through a local fails its parent

**Status:** open

**Found by:** a tester of NOM1's fix

**Showed:** A captured reference counted itself by `int step = up ? 1 : -1; counts[id] += step`, or by `up ? weight : -weight`. One child replaced it, and the parent failed, with the remedy. It worked at 17e3f3b, by a guess.

**Cause:** [NOM1](NOM1-a-count-by-a-flag-failed-its-parent.md)'s fix sees a negative amount only where it is written in place.

**Fix:** None. To take every amount that is no constant for either sign was tried, and merged statistics in silence ([NOC2](NOC2-statistics-passed-for-a-count.md)). To follow the amount through locals was not tried. It would widen what is merged, and the error is the safer side.

**Test:** The `Step` case of `tests/semantics/test_open_holes.py::test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount` is expected to fail.

**Cost:** none.

**Known issue:** If a closure cannot be copied, and a captured class has no move constructor and lowers its count of references by adding a variable, one child's change to that object fails the parent. Write `--` or `-=`, or change a local copy.
