# NNZ4: a link that shuffled all sections by a fixed seed was refused

**Status:** fixed

**Showed:** `-Wl,--shuffle-sections=*=7` failed, and said to give a seed other than 0. It worked at e3333e2.

**Cause:** The link that lists labels ([K24](K24-what-the-scan-cannot-see.md)) keeps relocations and drops debugging sections. `*` matches those too, so one seed gave two orders.

**Fix:** `*` stands for the sections of code, data, constructors and destructors.

**Test:** `tests/toolchain/test_compiler.py::test_a_program_may_have_its_sections_shuffled`, whose case `*=7` fails without the fix.

**Cost:** Sections with other names keep their order. A seed of 0 is still refused, as K24 says.
