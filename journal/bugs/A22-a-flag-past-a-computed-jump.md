# A22: An answer can differ between Intel and AMD

**Status:** a limit

**Found by:** reading what [K24](K24-what-the-scan-cannot-see.md) and [NW10](NW10-table-that-the-flow-reaches.md) left.

**Showed:** Assembly that leaves a flag undefined, and jumps to a sum at which an unnamed instruction reads it, is linked.

**Cause:** The scan cannot know where a computed address leads.

**Fix:** None. Refusing every indirect jump with an undefined flag would refuse compiled libraries, and trapping each takes microseconds. `tine replay` on the other processor shows any difference.

**Test:** `tests/toolchain/test_code_and_data.py::test_an_undefined_flag_cannot_reach_a_reader_that_nothing_names`, which was expected to fail.

**Limits:** P5.

**Why it is a limit:** No scan can follow a computed jump, and refusing those would refuse compiled libraries. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/toolchain/test_code_and_data.py::test_a_jump_to_a_reader_that_nothing_names_is_linked_and_runs` asserts what happens, in place of the test that was expected to fail.
