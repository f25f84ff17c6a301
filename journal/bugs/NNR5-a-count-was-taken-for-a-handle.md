# NNR5: the size of a container with its room inside was taken for a handle

**Status:** fixed

**Showed:** Each child emptied a captured `static_vector`, or flushed a buffered writer, and their parent failed. If each only added to the writer, its destructor printed the first child's text.

**Cause:** [NNK3](NNK3-closed-capture-closed-again.md)'s fix knew a size only by a pointer to the heap beside it, and took the first of several children's changes.

**Fix:** A number that is zero when empty fails no parent. One that several children change is not merged.

**Test:** That code has since gone, with the rule that needed it ([closures.md](../closures.md)). `tests/programs/fork/closure_is_each_childs_own_under_only.cc` holds the new rule.

**Cost:** Two children that both change a handle which is zero when empty are not noticed: NNK3 lists that as open.
