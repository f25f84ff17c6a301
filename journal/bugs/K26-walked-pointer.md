# K26: two children that walk a captured pointer failed their parent

**Status:** partly fixed

**Showed:** two children of a closure that cannot be copied each moved a captured pointer, or an iterator of a list, to another node. The second's join failed the parent: "two children each took or replaced the same capture".
The other half of K26, a capture with two owners, is [W19](W19-writes-lost-in-silence.md).

**Cause:** the runtime took any word that stopped pointing to its object for an owner.

**Fix:** the compiler follows the closure's address through its move and its destructor. A word that the move left as it was, and that no destructor can read, owns nothing, and a child's changes to it are dropped (`compiler/pass/captures.h`).
A pointer that a destructor reads still counts, and so do all in an object whose destructor or move is in another file. That code may free it, and two owners would be a wrong answer in silence.

**Test:** `tests/programs/fork/closure_whose_children_walk_a_pointer*.cc` and `tests/test_open_holes.py::test_children_may_walk_a_pointer_in_a_class_with_a_destructor`, which fail at cb8a028.
`closure_whose_own_class_owns_a_pointer_fails.cc` and `closure_frees_what_a_child_put_in_it.cc` hold the check to real owners.
`tests/test_open_holes.py::test_children_may_walk_a_pointer_in_a_class_whose_destructor_is_elsewhere` is expected to fail.

**Cost:** A fork whose closure owns something keeps one more copy of the closure's bytes.

**Known issue:** If a closure cannot be copied, and two children each change a pointer to the heap inside a captured object whose destructor reads it, or whose destructor or move constructor is in another file, the parent fails, even if that pointer owns nothing. So it can if both take a member's value and reset it, where a move resets it too. Change a local copy.
