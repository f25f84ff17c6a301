# H3760: a warning from Slurm ended a bash script that had a trap on EXIT

**Status:** partly fixed

**Found by:** an independent tester of the fix of H3307.

**Showed:** `--signal=B:USR1` ended a night whose script had only `trap ... EXIT`.

**Cause:** With such a trap, bash catches every fatal signal, runs the trap and dies. `tine-slurm` took that for a handler.

**Fix:** A bash that catches even SIGSYS is passed no warning, and `tine-slurm` says so.

What is left: that also holds for a script with both traps, since the two look the same from outside.

**Test:** `test_a_bash_script_with_a_trap_on_exit_outlasts_a_warning` in `tests/administration/test_slurm.py`. Its case with both traps is expected to fail.

**Cost:** None.

**Breaks:** P82.

**Known issue:** `tine-slurm` passes no warning signal to a bash script that has a `trap` on `EXIT`, even if it also traps the warning; put the trap on `EXIT` in a subshell.
