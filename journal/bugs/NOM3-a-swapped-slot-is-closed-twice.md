# NOM3: a lease that its assignment destroyed or swapped was closed twice

**Status:** partly fixed

**Found by:** a tester of NOF1's fix

**Showed:** One child assigned another lease to a captured one, whose move assignment called `std::destroy_at`, or swapped the slots by hand. The parent's closure closed the old slot again, and the job was `ok`. So it is at 17e3f3b.

**Cause:** [NOF1](NOF1-a-reported-number-failed-its-parent.md)'s fix doubts a member only if the assignment is seen to look something up by it. It did not look inside the library, and takes a store to a member for a copy.

**Fix:** It follows `std::destroy_at`, so the parent fails with the remedy. A swap by hand is left. So is an assignment that closes by a virtual call or by a member function of another file, since only numbers are followed there, and an inline one that the program never uses, since the compiler never sees it. To doubt the member whatever the assignment does was tried, and is NOF1. To tell a store to `other` from one to `this` was not tried.

**Test:** `tests/semantics/test_open_holes.py::test_a_slot_is_not_closed_again_however_its_assignment_gives_it_up`. Its `destroyed` case fails without the fix, and `swapped` is expected to fail.

**Cost:** A class whose assignment destroys it, and whose destructor reports a count, is in doubt again.

**Known issue:** If a closure cannot be copied, and a child replaces a captured handle that its class's move leaves as it was, the parent's closure can close the old handle again, in silence. It does if the class's move assignment swaps the handle by hand, closes it by a virtual call or in another file, or is never used. Make the move constructor reset the handle, or move the object to a local first.
