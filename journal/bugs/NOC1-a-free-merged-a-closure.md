# NOC1: a child that frees a block has all of its closure merged

**Status:** open

**Found by:** the author of NNZ3's fix, by reading

**Showed:** One child changed a captured counter, and also freed a block that had nothing to do with it. The parent's destructor saw the child's value, and the job was `ok`. Rule 3 says that a closure is never merged. The code is the same at 04c87ab.

**Cause:** A child that has freed an inherited block, or changed a pointer to the heap in its closure, may have changed what that owns. So the parent takes every word of it that the destructor may read ([closures.md](../closures.md#a-const-closure-can-still-change)).

**Fix:** None. To take nothing for a free alone was tried. The counter was then right, but a guard that a child had fired freed its block again. In the test the two have the same child, and each destructor only tests the member.
To fail the parent instead would fail every such closure whose children both count and assign to a string.

**Test:** `tests/semantics/test_open_holes.py::test_a_child_that_frees_a_block_changes_only_the_capture_that_owned_it`, whose `counter` case is expected to fail.

**Cost:** none.

**Known issue:** If the closure of a `fork_each` cannot be copied or has `mutable` members, and a child that frees inherited memory or changes a captured pointer to the heap also changes another captured member, the destructor that the parent runs sees that change, in silence. Nothing but that destructor can see it. Change a local copy.
