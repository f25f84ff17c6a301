# W3122: `--end` is another cycle than the error's

**Status:** fixed

**Found by:** independent testers of the debugger and of the morning's reports.

**Showed:**

- A `$fatal` at 400.4 ns prints 400 ns. `peek --end` gave the cycle before it, and said that the test had gone on.
- A test that exited in silence at cycle 30,000 was opened at cycle 11, the time of its last `UVM_INFO`.
- The first error was passed over, with no word, in a list with the key `clock`, at time 0, in a folder with an `@` in its name, and in a file of `logs`.

**Cause:** `tools/signals/first_error.cc` read the moment from the time that a line printed, and took any test that was alive at that time for one that went on.

**Fix:** a replay finds the evaluation in which the first finding's line was written, and no time is read from text. See [the-moment-of-an-error.md](../the-moment-of-an-error.md).

**Test:** `tests/debugging/test_moments_of_planted_bugs.py`, with nine ways to fail in generated designs, against the plain build; and `test_the_end_is_at_a_fatal_whose_printed_time_is_rounded` in `tests/debugging/test_wrong_moments_and_causes.py`.

**Cost:** up to 1.6 times the processor time for a test that went on and has no checkpoints; that page has the figures. `--end --evaluations` now means the first error too.
