# K24: an undefined flag can reach a reader by a computed address

**Status:** partly fixed

**Showed:** by reading; now by two tests.

**Cause:** the scan cannot know where a computed address leads. Some hosts let a process read the vsyscall page.

**Fix:** the scan now follows a function's tables of jumps, so a flag that passes through one is caught. Taking every word of data or immediate that looks like a label for one would fail honest programs that hold such numbers, so a forged return is not. The vsyscall page and five-level paging could not be tried here.

**Test:** `tests/test_code_and_data.py::test_an_undefined_flag_cannot_pass_through_a_table_to_a_label_that_is_run_into`, which fails at 04c87ab; `test_an_undefined_flag_cannot_pass_through_a_forged_return`, expected to fail.

**Cost:** none.

**Known issue:** Hand-written assembly can still get an answer that differs between processors, if it reads an undefined flag after a forged return, or calls through a pointer into bytes that it declares to be data. On a host booted with `vsyscall=emulate`, a wild load from that one page succeeds; use the default, `xonly`.
