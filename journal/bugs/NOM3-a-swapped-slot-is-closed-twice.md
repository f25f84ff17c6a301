# NOM3: a lease that its assignment destroyed or swapped was closed twice

**Status:** fixed

**Found by:** a tester of NOF1's fix

**Showed:** One child assigned another lease to a captured one, whose move assignment called `std::destroy_at`, or swapped the slots by hand. The parent's closure closed the old slot again, and the job was `ok`. So it is at 17e3f3b.

**Cause:** [NOF1](NOF1-a-reported-number-failed-its-parent.md)'s fix doubts a member only if the assignment is seen to look something up by it. It did not look inside the library, and takes a store to a member for a copy.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). The parent destroys the lease as the child left it.

Before that, the compiler followed `std::destroy_at`, but not a swap by hand, a virtual call or another file.

**Test:** `tests/semantics/test_closures.py::test_a_slot_is_not_closed_again_however_its_assignment_gives_it_up`, which fails at 4659980.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
