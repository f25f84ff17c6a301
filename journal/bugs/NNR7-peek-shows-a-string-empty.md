# NNR7: with `-gdwarf-2`, `peek` showed a string or a struct as `{}`

**Status:** fixed

**Showed:** A string of two characters was shown as `{}`, with no sign that anything was left out.

**Cause:** DWARF 2 gives a member's offset as an expression. That was taken for the sign of a member that has no fixed place.

**Fix:** An expression that only adds a constant is read.

**Test:** `tests/debugging/test_peek.py::test_peek_shows_the_members_that_dwarf_2_describes`, which fails without the fix.

**Cost:** none.
