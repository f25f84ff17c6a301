# NW1: a program's variable called `quick_exit` or `tzset` read as machine code

**Status:** fixed

**Showed:** A C program's `int quick_exit`, `on_exit`, `gzread`, `tzset` or `opendir` had another value, and the job was `ok`. Its own
function `gzread` lost arguments, and its own `quick_exit` ended it. Some of these names came with the fixes of W17 and W20.

**Cause:** `--wrap` takes a name, whoever defines it. W13's check is a jump, which helps only a function, and not every wrapper had it.

**Fix:** `tine-ld` has lld trace who defines each wrapped name, and links again without the wrappers of the program's own (`compiler/namesakes.h`).

**Test:** `tests/semantics/test_plain_builds.py::test_a_variable_may_have_the_name_of_a_wrapped_function` and
`::test_a_function_may_have_the_name_of_one_of_another_library`, which fail without the fix.

**Cost:** Such a program is linked twice. A prebuilt `memcpy` of its own counts no ticks, like other prebuilt code.
