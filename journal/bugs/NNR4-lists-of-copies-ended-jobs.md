# NNR4: children's lists of what they had copied ended their job

**Status:** fixed

**Showed:** A task below the root forked tests that each copied many small pieces of an inherited memory. The job was aborted for the size of its bookkeeping, or a test failed for a message over 64 MiB.

**Cause:** [W19](W19-writes-lost-in-silence.md)'s third fix had each child send every run of bytes that it had copied, even under `only(...)`.

**Fix:** A child sends its eight longest runs. One under `only(...)` notes only what it copies to a place that is kept.

**Test:** `tests/semantics/test_frees.py::test_a_grandchild_may_copy_from_millions_of_places`, which fails without the fix.

**Cost:** The other copies are not seen: W19 lists them as open.
