# NOM1: a count that was lowered by a flag or a negated amount failed its parent

**Status:** partly fixed

**Found by:** a tester of NOC2's fix

**Showed:** A captured reference counted itself by `counts[id] += up ? 1 : -1`, or by `Add(id, -weight)`. One child replaced it, and the parent failed. It worked at 17e3f3b. Conversely, statistics whose helper is also given some -1 still pass for a count.

**Cause:** [NOC2](NOC2-statistics-passed-for-a-count.md)'s fix knew that an addition may lower a count only by a negative constant among a call's arguments, and does not ask which argument is the amount.

**Fix:** A negation counts too, and so does a choice with a negative in it, as an argument or as the amount. To follow the amount as well as the number, through other files, was not tried.

**Test:** `tests/semantics/test_open_holes.py::test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount`, which fails without the fix. `::test_statistics_that_are_kept_with_a_negative_argument_are_not_merged` is expected to fail.

**Cost:** More arguments can mislead it.

**Known issue:** If a closure cannot be copied, and a captured class's copy constructor and destructor both add to a table by a member, through a function that is also given some negative number, that member is taken for a counted handle. The parent's destructor then sees one child's change to it, in silence, and two children's fail the parent. Change a local copy.
