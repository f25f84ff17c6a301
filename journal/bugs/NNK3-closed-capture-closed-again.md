# NNK3: a captured handle that a child closed is closed again

**Status:** fixed

**Found by:** a tester of W19's fix

**Showed:** One child of a `parallel_for` called a captured handle's `reset()`, assigned another to it, or gave the `variant` that held it another type. The parent's closure closed the old handle again, and the job was `ok`. It is so at cb8a028 too.

**Cause:** The parent took a child's closure only if a pointer in it changed, the child freed something, or a capture was moved from or released ([W19](W19-writes-lost-in-silence.md)). None of these is.

**Fix:** Rule 3 changed: a closure that children share is an ordinary object, and nothing guesses which of its members own something ([closures.md](../closures.md)). The parent destroys the handle as the child left it, and two children that change it conflict.

Before that, a member was a handle if a move reset it and a destructor read it, or a copy counted it. That missed any class that was prebuilt, or only tested the member: `lease.slot = 2` and `model.cycles = 2` are the same store.

**Test:** `tests/semantics/test_closures.py::test_a_slot_that_a_child_replaced_beside_its_owner_is_not_closed_again`, which fails at 4659980; `tests/programs/fork/closure_does_not_close_what_a_child_closed.cc`.

**Cost:** Two children that change one member of a shared closure conflict, even if it owns nothing.
