# NV3: an import that fails before etcd has it is never abandoned by its holders

**Status:** dismissed

**Showed:** By reading only.

**Cause:** A holder abandons only an open run. An import is proposed as recorded.

**Fix:** None. A holder cannot tell it from a result that etcd has forgotten, which may be the last copy. It costs only space, and importing the run again takes that copy up.

**Test:** none added.

**Cost:** none.
