# NOM7: two more links failed that plain clang makes

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** `__bss_start` was undefined. On a command line too long for `exec`, an empty argument vanished.

**Cause:** The linker's script lacked the first. LLVM drops `""` from a response file.

**Fix:** The script has it, and empty arguments stay on the command line, between response files.

**Test:** `tests/toolchain/test_compiler.py::test_a_long_link_keeps_an_empty_argument_and_has_the_start_of_bss`, which fails without the fix.

**Cost:** None known.
