# K26: two children that walk a captured pointer failed their parent

**Status:** fixed

**Found by:** reading the limits that the journal admitted

**Showed:** two children of a closure that cannot be copied each moved a captured pointer, or an iterator of a list, to another node. The second's join failed the parent: "two children each took or replaced the same capture".
The other half of K26, a capture with two owners, is [W19](W19-writes-lost-in-silence.md).

**Cause:** the runtime took any word that stopped pointing to its object for an owner.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). No join fails its parent for it any more. Two children that walk one pointer in a shared closure conflict, as two threads would race, and the report says to change a local copy. In a copyable `mutable` closure, or under `only(...)`, each may.

Before that, the compiler followed the closure through its move and its destructor. A prebuilt destructor that frees the pointer and one that does not differ only in their machine code.

**Test:** `tests/semantics/test_closures.py::test_children_that_walk_one_pointer_conflict_whatever_another_file_frees`, which fails at 4659980, and `::test_children_may_walk_a_local_copy_of_a_pointer_or_keep_only_their_results`.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
