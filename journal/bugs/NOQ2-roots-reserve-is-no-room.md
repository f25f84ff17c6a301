# NOQ2: a node that runs as root is called full though it can write in ext4's reserve

**Status:** open, not tried

**Found by:** the last outside check.

**Showed:** In seed 11015, four of ten small jobs timed out waiting for a node with "0 MiB left". Its 64 MiB were all in the reserve. It was seen once, with no control.

**Cause:** By reading: since NNX4's fix a lead asks the holders for their room, and they report only what any account may use.

**Fix:** None; it was found after the last change of code.

**Test:** `tests/durability/test_full_input_logs.py::test_small_jobs_are_saved_in_roots_reserve` repeats that record, and is expected to fail. It needs root, so it runs only when asked, and has not been run in that form.

**Cost:** None.

**Known issue:** If a node runs as root and its only free space is what the file system reserves for root, jobs wait for room though they would fit. Free more space on that disk.
