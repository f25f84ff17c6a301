# NND6: a node that had a damaged copy of a lost file could never be drained

**Status:** fixed

**Showed:** An input was spoiled on all three holders. `tine cluster remove` of one of them was still waiting after five minutes, and the run's entry was written about once a second.

**Cause:** Repair took the node off the list of the lost part's holders. The node still had the part pinned, so it offered its copy, which listed it again.

**Fix:** A node that is being drained offers only a part that it has whole. It keeps the rest all the same, and its successor has fetched what it could: see [NND1](NND1-one-lost-file-takes-others.md).

**Test:** `tests/durability/test_many_inputs.py::test_an_input_that_is_lost_takes_no_other_with_it[removed]`, which fails without it.

**Cost:** if a draining node that is no longer listed has the only sound chunks of a file, but not all of its part, they are found only once it is resumed.
