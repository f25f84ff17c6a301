# K24: an undefined flag can reach a reader by a computed address

**Status:** fixed

**Showed:** by reading; then by tests. An answer could differ between processors if assembly read an undefined flag after an indirect jump, or called bytes that it had declared to be data.

**Cause:** the scan cannot know where a computed address leads, and could not tell an address from a number. Some hosts let a process read the vsyscall page.

**Fix:** Rule 11. Foreign code is decoded from every symbol, relocation and branch, whatever it is declared to be, and is refused at the link if anything must trap. A flag may not be read at an exported symbol,
or at a label whose address is taken other than by its own function's table of jumps. See [code-and-data.md](../code-and-data.md). A host whose vsyscall page can be read runs no task, and says so.

A jump to a computed address that none of those names is outside the rule. To check it, the jump itself must trap, which takes microseconds; and compiled code leaves a flag undefined at `imul; ret` and at many a virtual call.

**Test:** in `tests/toolchain/test_code_and_data.py`, `test_an_undefined_flag_cannot_pass_through_a_computed_address` and `test_data_that_is_called_cannot_run_what_must_trap`, which fail at 4659980; and
`tests/bounds/test_host.py::test_no_task_runs_on_a_host_whose_vsyscall_page_can_be_read`, with a forged `/proc/self/maps`. Five-level paging was not tried.

**Cost:** a third run of the linker, about 0.3 s of processor time for a small program. A host booted with `vsyscall=emulate` is of no use. A link that shuffles the code anew each time is refused.
