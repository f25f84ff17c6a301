# L176: an abort dropped shown children whose answers had been shed for memory

**Status:** fixed

**Found by:** the author of A6's fix, by reading.

**Showed:** `tine tests` gave 1,500 unjoined children as `passed`. The root then ran out of memory, and the aborted run had all 1,500 as `unfinished`.

**Cause:** Children with little text and no file are in no pack. Each save listed them afresh from the scheduler, which sheds unjoined answers before a run is stopped for memory.

**Fix:** The engine keeps each one that it has listed, until the root joins or abandons it. Saves and aborts both read that list.

**Test:** `tests/durability/test_shed_children.py`.

**Cost:** The lead holds up to 8 KiB of text for each such child, which it cannot shed.
