# W3122: `--end` is another cycle than the error's

**Status:** open

**Known issue:** `--end`, and so `peek`, `blame` and `wave` by default, can show another cycle than the error's, as when its printed time is rounded or it is in a log file; give `--time`.

**Breaks:** P133, P49.

**Found by:** independent testers of the debugger and of the morning's reports.

**Showed:**

- A `$fatal` at 400.4 ns prints 400 ns. `peek --end` gave the cycle before it, and said that the test had gone on.
- A test that exited in silence at cycle 30,000 was opened at cycle 11, the time of its last `UVM_INFO`.
- The first error was passed over, with no word, in a list with the key `clock`, at time 0, in a folder with an `@` in its name, and in a file of `logs`.

**Cause:** `tools/signals/first_error.cc` reads the moment from the time that a line printed, and takes any test that is alive at that time for one that went on.

**Fix:** none has been tried. Replay to the point at which the first finding was written, and never read a time from text.

**Test:** `test_the_end_is_at_a_fatal_whose_printed_time_is_rounded` in `tests/debugging/test_wrong_moments_and_causes.py`. The other cases have none.
