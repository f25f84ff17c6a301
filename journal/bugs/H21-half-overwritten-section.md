# H21: reading a half-overwritten section restarted the root

**Status:** fixed

**Showed:** With no fault, a job stalled for 12 s, and its root ran again.

**Cause:** A reader merges a block with its neighbours, and insisted on what lay under those too. That had been retired.

**Fix:** For the neighbours it only tries: such a fetch is a guess, and if one fails the block is merged alone. A guess never stops an attempt, and is given up when the holder denies having the blob.

**Test:** `tests/progress/test_waits.py::test_reading_a_block_does_not_wait_for_what_lay_under_its_neighbours`, which fails at 04c87ab.

**Cost:** What a live node has lost is made again only when it is demanded, and no longer when it is guessed at.
