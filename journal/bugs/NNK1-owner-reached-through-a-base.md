# NNK1: a handle that its destructor reached through a base class was released twice

**Status:** fixed

**Showed:** A captured class's destructor called its base's `Close()`, which came back by a virtual call or a `static_cast`. A child called `Release()`, and the parent's closure closed the handle as well, in silence.

**Cause:** [NNF5](NNF5-guessed-releases-failed-valid-programs.md)'s fix took code that is given a base class to read only that base. So the handle seemed to be read by no destructor.

**Fix:** Only a member bounds what such code may read. A base stands for its whole object.

**Test:** `tests/programs/fork/closure_whose_base_class_calls_back.cc`, which fails without the fix.

**Cost:** If a base class has a destructor in another file, every pointer in the derived object now counts as an owner, as at cb8a028 ([K26](K26-walked-pointer.md)).
