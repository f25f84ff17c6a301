# B662: `--end` went to a test's end, and not to its error

**Status:** fixed

**Found by:** trying waivers and `tine why` together with other features, from the manual.

**Showed:** `peek`, `wave` and `debug` opened at the end of a test whose `$error` followed an excused or waived one, or which failed for a line that matched `fail`, although that line had its time.

**Cause:** only the text's very first error was looked at. If that was not the reason's, the reason was used, which has lost its time stamp or has other words before it.

**Fix:** the text is searched for the error that the reason quotes. A line of `fail` is taken out of the reason.

**Test:** `test_the_first_error_is_the_one_that_failed_the_test` in `tests/debugging/test_opening_at_the_error.py`.

**Cost:** None.
