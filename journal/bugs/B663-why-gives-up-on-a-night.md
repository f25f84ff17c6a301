# B663: `why --night` found no cause, although another test with the error had one

**Status:** fixed

**Found by:** trying waivers and `tine why` together with other features, from the manual.

**Showed:** the quickest test with a new error had been failing for another reason. `why --night` tried only that, exited with 1, and said that no saved run was free of the error. The night before was.

**Cause:** one member stood for the group, and the message confused having this error with not passing.

**Fix:** up to three sections are tried, until one has a cause. The message names both cases.

**Test:** `test_a_night_is_explained_by_another_test_if_one_was_failing_already` in `tests/debugging/test_why.py`.

**Cost:** An error with no cause can take three searches.
