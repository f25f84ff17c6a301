# NU3: offers of files that never came filled a node's memory

**Status:** fixed

**Showed:** 40 requests of one user, each offering 30,000 files, took a node of 128 MiB to 136. It would have kept them for hours, which NZ6 made longer.

**Cause:** A node remembered up to a million offered files, whatever its memory, and copied the list for each collection.

**Fix:** It remembers one for each 2 KiB of `--memory`, up to a million.

**Test:** `tests/bounds/test_greedy_requests.py::test_offers_of_files_that_never_come_do_not_pile_up`, which fails without it.

**Cost:** an upload that is not remembered may have to be sent again.
