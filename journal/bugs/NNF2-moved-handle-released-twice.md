# NNF2: a handle that a child moved out of its closure was released twice

**Status:** fixed

**Showed:** A closure captured a class with no move of its own, which held a counted handle. A child moved the handle out, and the parent's closure released it too, in silence. [W19](W19-writes-lost-in-silence.md)'s second fix caused it.

**Cause:** A byte counted as taken only if making the closure had reset it. Making this one copied it, and reset nothing. A swap could also change just bytes that a move leaves.
Likewise K26's fix dropped a child's change to a pointer that it had put in another capture's care, so that was not freed.

**Fix:** Nothing is dropped if the child has pointed a word that the destructor reads into the closure. Any change to an object that was moved from counts again. Only a guess at a `release()` is checked against the closure's move, by a call of its own, `__tine_released`.

**Test:** `tests/programs/fork/closure_that_was_copied_gives_up_what_a_child_moved.cc` and `closure_frees_what_a_child_put_in_it.cc`, which fail without the fix.

**Cost:** none.
