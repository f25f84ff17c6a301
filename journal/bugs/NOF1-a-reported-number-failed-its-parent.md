# NOF1: a number that a destructor only reported failed its parent

**Status:** fixed

**Found by:** a tester of NNK3's fix

**Showed:** A captured bench had a `unique_ptr`, a defaulted move, and a count of errors that its destructor put in a histogram or gave to `sqrt`. If exactly one child changed the count, the parent failed. It worked at 17e3f3b.

**Cause:** [NNK3](NNK3-closed-capture-closed-again.md)'s fix doubted each member that a move left, if the destructor might look something up by it, as a lease does by its slot.

**Fix:** The class's move assignment must do so too. A lease's gives up the old slot, and a bench's only overwrites the count.

**Test:** That code has since gone, with the rule that needed it ([closures.md](../closures.md)). `tests/programs/fork/closure_is_destroyed_as_a_child_left_it.cc` holds the new rule.

**Cost:** A slot that a child replaces in a class with no such assignment is closed again, as at 17e3f3b: NNK3 lists that as open. A class whose assignment swaps such a count is still in doubt.
