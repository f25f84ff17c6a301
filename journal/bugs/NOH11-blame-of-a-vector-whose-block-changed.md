# NOH11: `blame` named false writers of a vector whose block had changed

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** A scratch vector was freed and `results` got its block: `blame 'results[17]'` named the task that had written the scratch vector. And after one `push_back` by the root, it said that no step had written an element that a child had filled.

**Cause:** PLACE was turned into an address once, after the last join, and that was used for every step.

**Fix:** PLACE is followed in the joining task's memory just before each join and just after. Nothing recorded tells a block that was moved or swapped into PLACE from one that was freed and used again. So a step that wrote only the bytes which PLACE has in the end is not listed: `blame` says that there is one, and gives the address that lists them.

**Test:** `tests/debugging/test_peek.py::test_blame_follows_a_vector_whose_block_changes` and `test_blame_gives_the_address_of_a_block_that_was_written_under_another_name`.

**Cost:** After a move or a swap, the earlier writers take a second command. Pointers are read again whenever they may have changed: over 27,000 steps with 3,000 such changes, 4.1 core-seconds against 2.4.
