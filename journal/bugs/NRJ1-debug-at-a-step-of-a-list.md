# NRJ1: `debug --step` fails on a run of a list

**Status:** fixed

**Found by:** the outside check's `second_user.py`, which has a run's owner try every command. Release 0.3.0 does the same.

**Showed:** for a list of two tests of `int main() {}`, `tine debug RUN --step 1` exits with 4: "the task ended before that step". `steps` lists that step, and `peek --step 1` works.

**Fix:** The root forks and joins all its tests in one call, which the debugger did not take for a join. Tests change none of its memory, so gdb now stops just before that call for any of those steps, and a line says how to open the test itself.

**Test:** `tests/debugging/test_steps_of_a_list.py::test_debug_stops_at_a_step_of_a_list_with_the_memory_that_peek_shows`.
