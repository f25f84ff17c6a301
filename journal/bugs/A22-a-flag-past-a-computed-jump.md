# A22: An answer can differ between Intel and AMD

**Status:** open

**Found by:** reading what [K24](K24-what-the-scan-cannot-see.md) and [NW10](NW10-table-that-the-flow-reaches.md) left.

**Showed:** Assembly that leaves a flag undefined, and jumps to a sum at which an unnamed instruction reads it, is linked.

**Cause:** The scan cannot know where a computed address leads.

**Fix:** None. Refusing every indirect jump with an undefined flag would refuse compiled libraries, and trapping each takes microseconds. `tine replay` on the other processor shows any difference.

**Test:** `tests/toolchain/test_code_and_data.py::test_an_undefined_flag_cannot_reach_a_reader_that_nothing_names`, which is expected to fail.

**Breaks:** P5.

**Known issue:** Assembly that jumps to a computed address which no symbol names can read an undefined flag, and so differ between Intel and AMD. In the system's archives, and under `--tine-trust`, a short table among code can be taken for code.
