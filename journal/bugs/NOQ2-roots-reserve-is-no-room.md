# NOQ2: a node that runs as root is called full though it can write in ext4's reserve

**Status:** open

**Found by:** the last outside check.

**Showed:** In seed 11015, four of ten small jobs timed out waiting for a node with "0 MiB left". Its 64 MiB were all in the reserve. It was seen once, with no control.

**Cause:** By reading: since NNX4's fix a lead asks the holders for their room, and they report only what any account may use.

**Fix:** None that is shown to work. A node that runs as root now counts the reserve as room (`Vault::FreeBytes`), but the test still fails.

**Test:** `tests/durability/test_full_input_logs.py::test_small_jobs_are_saved_in_roots_reserve` repeats that record, and is expected to fail. It needs root, so it runs only when asked, and has been run once, on a busy host. Its record was not kept, so why it failed is not known.

**Cost:** None.

**Known issue:** If a node runs as root and its only free space is what the file system reserves for root, jobs wait for room though they would fit. Free more space on that disk.
