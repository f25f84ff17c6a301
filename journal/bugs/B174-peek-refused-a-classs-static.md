# B174: `peek` refused a class's static by the name that Tine gave it

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** The page offered a name that `peek` did not find.

**Cause:** `::` was always read as `.`, but Verilator's name for that scope has `::` in it.

**Fix:** It is kept if the model has such a scope.

**Test:** `test_a_classs_static_can_be_looked_at_by_the_name_that_is_given` in `tests/debugging/test_diff_drops_nothing.py`. It is skipped unless `VERILATOR` names a current one.

**Cost:** None.
