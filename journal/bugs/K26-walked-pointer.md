# K26: two children that walk a captured pointer failed their parent

**Status:** partly fixed

**Showed:** two children of a closure that cannot be copied each moved a captured pointer, or an iterator of a list, to another node. The second's join failed the parent: "two children each took or replaced the same capture".
The other half of K26, a capture with two owners, is [W19](W19-writes-lost-in-silence.md).

**Cause:** the runtime took any word that stopped pointing to its object for an owner.

**Fix:** the compiler follows the closure's move and destructor down through its members. Bytes that the move only copies, and that no destructor is given, own nothing, and a child's changes to them are dropped (`compiler/pass/captures.h`).
A pointer inside a class with a move constructor or destructor of its own still counts. That code may free it, or hand it to code that does, and two owners would be a wrong answer in silence.

**Test:** `tests/programs/fork/closure_whose_children_walk_a_pointer*.cc`, which fail at cb8a028. `closure_whose_own_class_owns_a_pointer_fails.cc` holds the check to real owners.
`tests/test_open_holes.py::test_children_may_walk_a_pointer_in_a_class_with_a_destructor` is expected to fail.

**Cost:** A fork whose closure owns something keeps one more copy of the closure's bytes.

**Known issue:** If a closure cannot be copied, and two children each change a pointer to the heap inside a captured object that has its own destructor or move constructor, the parent fails, even if that pointer owns nothing. Change a local copy.
