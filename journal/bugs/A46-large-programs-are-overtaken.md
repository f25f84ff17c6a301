# A46: a large program can be overtaken for ever

**Status:** open

**Found by:** a reader of what the journal admits

**Showed:** On a node of 128 MiB, a program that needed 49 MiB waited beside one that had 23. A later, smaller one started and ended meanwhile.
That a queued run does not move to an idle node, that `import` waits behind jobs, and that nodes idle for a large test, were not tried.

**Cause:** `ProgramCache::Admit` gives room to whichever root fits.

**Fix:** none; there was no time. A plain queue would let one endless job and one large program stop all the others, so a root that has waited long should move to another lead.

**Test:** `tests/progress/test_waits_without_end.py::test_a_large_program_is_not_overtaken_by_later_ones`, which is expected to fail.

**Cost:** none.

**Breaks:** P74.

**Known issue:** A job whose program takes much of a node's memory waits for as long as smaller ones keep coming; raise `--memory`.

**In full:** A job whose program takes a large part of its lead's `--memory` waits for as long as smaller ones keep coming. Raise `--memory`.
