# NP2: a wrong byte in the text that a lead held was acknowledged

**Status:** fixed

**Showed:** one bit of text that the root had printed was flipped in the lead's memory. The run was acknowledged, and `tine wait` printed "vords" for "words".

**Cause:** the root keeps its text and steps until the run ends, and they had no checksum. See [K15](K15-wrong-byte-in-memory.md).

**Fix:** each piece and step is hashed as it is published, and again as the root ends. If they differ, the root runs again.

**Test:** `tests/semantics/test_wrong_bytes_in_memory.py::test_text_that_changes_in_its_lead_is_not_saved_as_the_answer`, which fails at cb8a028.

**Cost:** two more hashes of each step.
