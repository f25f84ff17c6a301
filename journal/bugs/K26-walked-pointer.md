# K26: two children that walk a captured pointer failed their parent

**Status:** partly fixed

**Found by:** reading the limits that the journal admitted

**Showed:** two children of a closure that cannot be copied each moved a captured pointer, or an iterator of a list, to another node. The second's join failed the parent: "two children each took or replaced the same capture".
The other half of K26, a capture with two owners, is [W19](W19-writes-lost-in-silence.md).

**Cause:** the runtime took any word that stopped pointing to its object for an owner.

**Fix:** the compiler follows the closure's address through its move and its destructor. A word that the move left as it was, and that no destructor can read, owns nothing, and a child's changes to it are dropped (`compiler/pass/captures.h`).
A file that defines a move constructor or a destructor exports what that fills and reads, for the closures of other files. A pointer that a destructor reads still counts,
and so do all in an object whose destructor or move is prebuilt, or is a base class's in another file. That code may free it, and two owners would be a wrong answer in silence.
What is left is a clear error, never a wrong value, and no fix is possible from what the compiler sees. `test_children_may_walk_a_pointer_in_a_prebuilt_class` and the prebuilt case of `test_children_may_not_both_take_a_pointer_that_another_file_frees` have the same source, and their children make the same stores. They differ only in the machine code of a destructor, which frees the pointer in one. To let both pass would be a wrong answer.
To learn it by running the destructor would do whatever else that does, and would show one path of it. That was not tried.

**Test:** `tests/programs/fork/closure_whose_children_walk_a_pointer*.cc` and `tests/semantics/test_open_holes.py::test_children_may_walk_a_pointer_in_a_class_with_a_destructor`, which fail at cb8a028.
`closure_whose_own_class_owns_a_pointer_fails.cc` and `closure_frees_what_a_child_put_in_it.cc` hold the check to real owners.
`tests/semantics/test_open_holes.py::test_children_may_walk_a_pointer_in_a_class_from_another_file` and `::test_children_may_walk_a_pointer_in_a_class_whose_destructor_is_elsewhere` fail at e3333e2, and
`::test_children_may_not_both_take_a_pointer_that_another_file_frees` holds them to real owners. `::test_children_may_walk_a_pointer_in_a_prebuilt_class` is expected to fail.

**Cost:** A fork whose closure owns something keeps one more copy of the closure's bytes. An object file has a small table for each such function, which the link drops unless a closure needs it.

**Known issue:** If a closure cannot be copied, and two children each change a pointer to the heap inside a captured object whose destructor reads it, or whose destructor or move constructor is prebuilt, or calls a function of another file on the object, the parent fails, even if that pointer owns nothing. So it can if both take a member's value and reset it, where a move resets it too. Change a local copy.
