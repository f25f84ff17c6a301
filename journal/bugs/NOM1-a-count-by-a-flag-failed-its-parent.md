# NOM1: a count that was lowered by a flag or a negated amount failed its parent

**Status:** fixed

**Found by:** a tester of NOC2's fix

**Showed:** A captured reference counted itself by `counts[id] += up ? 1 : -1`, or by `Add(id, -weight)`. One child replaced it, and the parent failed. It worked at 17e3f3b. Conversely, statistics whose helper is also given some -1 still pass for a count.

**Cause:** [NOC2](NOC2-statistics-passed-for-a-count.md)'s fix knew that an addition may lower a count only by a negative constant among a call's arguments, and does not ask which argument is the amount.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). Counts and statistics are merged alike.

Before that, a negation or a choice with a negative in it was taken to lower a count, which more arguments could mislead.

**Test:** `tests/semantics/test_closures.py::test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount`, whose `Step` case fails at 4659980, and `::test_statistics_that_a_destructor_keeps_see_a_childs_change`.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
