# NNZ3: a member that a copy constructor logged was merged from a closure

**Status:** fixed

**Found by:** a tester of NNK3's fix

**Showed:** A captured object's copy constructor printed a member, added 1 to it, or sized a buffer by it. One child changed that member, and the parent's destructor saw the child's value. The job was `ok`. Rule 3 said that a closure is never merged, and so it was at e3333e2.

**Cause:** [NNK3](NNK3-closed-capture-closed-again.md)'s fix took a member for a counted handle if a copy did anything with it but copy it. Its first repair still guessed so of whatever the compiler could not follow.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). A child's change is always merged, and never fails the parent.

Before that, each file exported what its functions did with their numbers, and a member was a handle, plain or in doubt. A prebuilt `Log(number)` and `Retain(number)` could not be told apart.

**Test:** `tests/semantics/test_closures.py::test_a_member_that_a_prebuilt_function_counts_or_logs_is_merged` and `tests/programs/fork/closure_is_destroyed_as_a_child_left_it.cc`, which fail at 4659980.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
