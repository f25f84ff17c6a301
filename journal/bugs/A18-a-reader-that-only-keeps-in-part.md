# A18: A reader that `only` keeps in part skips or repeats data

**Status:** open

**Known issue:** If `only(...)` keeps just the index or the buffer of a reader of your own, the parent can skip or repeat data; name no part of a reader.

**Breaks:** P89.

**Found by:** reading what the manual admits.

**Showed:** A child under `only(reader)` read on. Its parent got the child's buffer with its own position in the file, read the same bytes again, and was `ok`.

**Cause:** No move passed a fork with `only`, but that of an `fopencookie` stream.

**Fix:** A move passes it if the read's bytes land in a kept place, or if 4 KiB at either end of one hold a pointer to that buffer or to the `FILE`. The parent's next read then fails by name, unless it seeks.
So it is if a place holds a cookie and is too long to be watched. What is left has no such sign: `only(index)` and `only(result)` make the same calls and stores, and refusing both would refuse the main use of `only`.

**Test:** `tests/programs/files/reader_that_only_keeps_has_no_position.cc`.

**Cost:** A child searches its places up to twice for each inherited file that it moves; not measured. After children that `read` straight into their kept results, the parent must seek.

**A tester of the fix** kept `{file, next, end}`. At a refill both pointers are just past the buffer, which now counts as pointing to it. `tests/semantics/test_silent_losses_at_a_join.py`.

**What is left:** to keep a reader's index and to keep a result are the same calls and stores, so no way to tell them apart is known. `test_a_reader_of_which_only_the_index_is_kept_repeats_no_data`, in `tests/semantics/test_own_buffers_under_only.py`, is expected to fail.
