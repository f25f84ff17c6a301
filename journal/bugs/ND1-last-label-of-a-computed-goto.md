# ND1: a program with a computed goto was refused as "may be data"

**Status:** fixed

**Showed:** One of about 1,500 generated functions with computed gotos and `rcpps`, built with `-mcmodel=large`. 04c87ab ran it.

**Cause:** W2's scan trusts a short stretch of a function only if it ends where something else begins, or in padding. Zeros followed this function, so its last label was only a guess.

**Fix:** The end of the function counts too.

**Test:** `tests/toolchain/test_code_and_data.py::test_the_last_label_of_a_computed_goto_is_code`, which fails without it.

**Cost:** none.
