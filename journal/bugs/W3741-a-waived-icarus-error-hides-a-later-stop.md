# W3741: a waived or excused `$error` hides Icarus's later `$stop` or status

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** on Icarus 11, a known `$error` is followed by `$stop` or `$finish_and_return(3)`. With a waiver the test was `waived`. With an excuse and `| tee`, it passed.

**Cause:** any error line was taken to have told of the simulator's status, though `$error` never ends `vvp`.

**Fix:** `vvp`'s status is told only by a line at which Icarus may end: `FATAL`, a system task's own error, or a printed `$stop`. GHDL's is still told by any error, and was not tried.

**Test:** `test_a_known_error_hides_no_later_end` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** a waiver of an `$error` that is followed by `$stop` must name the `$stop` too, as with Icarus 13.

**Since:** this fix was incomplete, and a tester got past it. The present rule is in [W3940](W3940-a-known-error-still-hides-a-later-status.md).
