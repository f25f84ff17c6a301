# K24: an undefined flag can reach a reader by a computed address

**Status:** partly fixed

**Showed:** by reading; now by tests.

**Cause:** the scan cannot know where a computed address leads, and could not tell an address from a number. Some hosts let a process read the vsyscall page.

**Fix:** the scan follows a function's tables of jumps. The linker now lists every place in the code whose address the program holds (`program/labels.h`), so a flag that is read there traps, whichever jump, call or return leads to it.
An undefined flag also traps if it reaches a return whose address its function has just stored. Data that reads as a function with an instruction that must trap is refused, if its address may get to a call (`program/called_data.h`).
A host whose vsyscall page can be read runs no task, and says so. That was tried with a forged `/proc/self/maps`, and five-level paging not at all: both need another boot.

What is left is an address that is worked out or handed on at run time. To check that, the jump itself must trap, which takes microseconds; and compiled code leaves a flag undefined at `imul; ret` and at many a virtual call.
To define the flags there takes room that prebuilt code does not have. Refusing all such data fails `test_bytes_that_may_be_either_are_refused_until_they_are_declared`: the same bytes may be only read, and no page can be read without being run if it also holds code.

**Test:** in `tests/toolchain/test_code_and_data.py`, `test_an_undefined_flag_cannot_pass_through_a_forged_return`, `test_an_undefined_flag_cannot_pass_through_a_computed_address` and `test_data_that_is_called_cannot_run_what_must_trap`; and
`tests/bounds/test_host.py::test_no_task_runs_on_a_host_whose_vsyscall_page_can_be_read`. All fail at e3333e2. The cases named `unseen` are expected to fail.

**Cost:** a third run of the linker, about 0.3 s of processor time for a small program, and 4 bytes in the file for each such place. None at run time. Over 100 of Debian's archives were each linked whole, with and without symbols, beside libc and libstdc++:
none was refused, and none had a byte more patched. A table in `.text` that spells such a function is now refused if a function that makes any call takes its address. A host booted with `vsyscall=emulate` is of no use. Assembly that holds the address of a label after which it reads a flag now fails there, even if it only ever jumps there directly, unless that function has an indirect jump. A link that shuffles the code anew each time is refused.

**Known issue:** Assembly or a smashed pointer can still get an answer that differs between processors, if it reads an undefined flag after a jump to an address that was worked out at run time, or into another function that itself jumps indirectly.
So can assembly that calls through a pointer into bytes that it declares to be data, if they have a `jmp` or the pointer is a function's result. Declare code with a `.type` of `@function`, and set the flags after each label that a pointer leads to.
