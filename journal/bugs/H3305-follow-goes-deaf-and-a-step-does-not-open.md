# H3305: `logs --follow` goes deaf after an outage, and `debug --step` does not open an optimised program

**Status:** open

**Known issue:** `logs --follow` prints nothing more after an outage of over 6 s, and `debug --step` can take hours to open an optimised program; start `logs` again, and use `--task` or build with `-O0`.

**Breaks:** P68, P152, P49.

**Found by:** independent testers of farms and of forks.

**Showed:** After all nodes had been down for 10 s, a follower was silent for two minutes, and then exited with 4, though the test had passed.
At `-O2`, gdb took 17 s to open a step whose child had freed 100 of its parent's objects. With 20,000 it had not opened after a minute.

**Cause:** (from reading the code) `ClusterLink::MoveOn` keeps its error for every later call, and `TestFollower::Print` never revives the link. `return_from_join`, in `gdb_setup.py`, says `finish` in an inlined frame, which gdb leaves by single steps.

**Fix:** none has been tried. Revive the link at each try. Run to a breakpoint in the caller.

**Test:** `test_gdb_opens_a_step_of_an_optimised_program` in `tests/debugging/test_wrong_moments_and_causes.py`. The follower has none.
