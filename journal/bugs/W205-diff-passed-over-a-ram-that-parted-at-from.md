# W205: `diff` passed over a RAM that first differed exactly at `--from`

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** It was named as `already_differ`, and a later signal was given as the parting.

**Cause:** Any difference at `--from` was taken to be older.

**Fix:** A memory is passed over only if one of those words also differed just before.

**Test:** `test_a_ram_that_first_differs_at_from_is_the_parting` in `tests/debugging/test_diff_drops_nothing.py`.

**Cost:** One more replay up to `--from`, in that case.
