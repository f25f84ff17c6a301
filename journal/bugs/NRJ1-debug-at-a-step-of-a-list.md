# NRJ1: `debug --step` fails on a run of a list

**Status:** open

**Found by:** the outside check's `second_user.py`, which has a run's owner try every command. Release 0.3.0 does the same.

**Showed:** for a list of two tests of `int main() {}`, `tine debug RUN --step 1` exits with 4: "the task ended before that step". `steps` lists that step, and `peek --step 1` works.

**So far:** it is refused with 2, and the message has the command to use.

**Test:** `tests/debugging/test_steps_of_a_list.py::test_debug_stops_at_a_step_of_a_list` is expected to fail.

**Known issue:** `tine debug --step` refuses the step at which a listed test is joined. Use `--task NAME`, with `--end` or `--time`.
