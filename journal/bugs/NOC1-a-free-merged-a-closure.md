# NOC1: a child that frees a block has all of its closure merged

**Status:** fixed

**Found by:** the author of NNZ3's fix, by reading

**Showed:** One child changed a captured counter, and also freed a block that had nothing to do with it. The parent's destructor saw the child's value, and the job was `ok`. Rule 3 said that a closure is never merged. The code is the same at 04c87ab.

**Cause:** A child that has freed an inherited block, or changed a pointer to the heap in its closure, may have changed what that owns. So the parent takes every word of it that the destructor may read ([closures.md](../closures.md)).

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). The change is merged whether or not the child frees anything.

To take nothing for a free alone had been tried. The counter was then right, but a guard that a child had fired freed its block again.

**Test:** `tests/semantics/test_closures.py::test_a_change_to_a_capture_is_merged_whether_or_not_the_child_frees_a_block`, whose `no_free` case fails at 4659980.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
