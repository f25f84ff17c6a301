# NNF5: a function that looked like `release()` failed valid programs

**Status:** fixed

**Showed:** Two children each called `Flush()`, which returns a captured buffer's size and zeroes it, and their parent failed. And a loop over such calls counted 999,999 ticks where it had counted 976, and so passed its `max_ticks`. [W19](W19-writes-lost-in-silence.md)'s second fix caused both.

**Cause:** Any member that a move resets was taken for an owner. The report of it was taken for a call of the program's.

**Fix:** A member that no destructor reads owns nothing. The report does not change what a tick is. What is left, a destructor that cannot be seen, is [K26](K26-walked-pointer.md).

**Test:** That code has since gone, with the rule that needed it ([closures.md](../closures.md)). The `unread` case of `tests/programs/fork/closure_that_is_shared_conflicts_like_any_object.cc`, and `ticks/a_loop_that_resets_members_calls_nothing.cc` holds the new rule.

**Cost:** That loop is no longer vectorised, so it counts 15,625 ticks: one for 64 turns, as rule 12 says.
