# S10: tiny requests swelled every node, and aborted others' jobs

**Status:** fixed

**Showed:** Requests of 200 bytes to 290 KB took nodes of 128 MiB to 1 GiB.

**Cause:** An imported record of any size was read whole. One index could be offered under thousands of sizes, and all were listed at once. A read could be relayed 16 times, and replies
that nobody read were kept.

**Fix:** An imported record is bounded, and a holder reads one large record at a time. An index and a last chunk must have exactly the size that the file's implies, and files are entered
in batches. A read is relayed to one node. A given input log must be smaller than `--memory`, and is charged to its run (B6). Unread replies are bounded for all clients together.

**Test:** `tests/bounds/test_greedy_requests.py`: `test_a_record_that_is_too_large_is_not_read`, `test_one_index_is_not_taken_for_files_of_many_sizes`, `test_a_request_is_bounded_and_is_not_multiplied`,
`test_replies_that_are_not_read_do_not_pile_up`, which fail at 04c87ab.

**Cost:** one more read when a file of over 1 MiB is first entered. A very slow client may be hung up on, and tries another node. An import whose record passes both 4 MiB and a thirty-second of `--memory` is refused, and so is a given log that passes `--memory`.
