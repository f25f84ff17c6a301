# S12: long names ended `ls` for everybody

**Status:** fixed

**Showed:** 1,040 runs with names of 128 KiB made the list pass the 128 MiB of one reply.

**Cause:** A name had no bound.

**Fix:** A name is at most 256 bytes, and the node keeps only the summaries while it lists. The list is still one reply, which holds over a million ordinary runs.

**Test:** `tests/isolation/test_chosen_ids.py::test_a_name_and_a_time_are_bounded`, which fails at 04c87ab.

**Cost:** a longer name is refused.
