# W3741: a waived or excused `$error` hides Icarus's later `$stop` or status

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** on Icarus 11, a known `$error` is followed by `$stop` or `$finish_and_return(3)`. With a waiver the test was `waived`. With an excuse and `| tee`, it passed.

**Cause:** any error line was taken to have told of the simulator's status, though `$error` never ends `vvp`.

**Fix:** none yet.

**Test:** `test_a_known_error_hides_no_later_end` in `tests/linux_commands/test_ends_of_simulators.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P150.

**Known issue:** A waived or excused `$error` of Icarus hides a later quiet `$stop` or failing status; give the list a `pass`.
