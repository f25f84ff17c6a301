# H4: a new root kept the seat that its own remake needed

**Status:** fixed

**Showed:** After a take-over, a job waited for as long as another job's endless tasks held the slots.

**Cause:** The root waited for a child's text without telling the scheduler, so it counted as running.

**Fix:** That of H2: the attempt's own reader gives up its seat.

**Test:** `tests/progress/test_waits.py::test_a_new_root_leaves_its_seat_to_the_child_whose_text_it_waits_for`, which fails at 04c87ab.

**Cost:** None.
