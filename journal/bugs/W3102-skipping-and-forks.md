# W3102: skipping hides a parent's conflict, crashes after a child deleted the model, and aborts for padding

**Status:** fixed

**Found by:** an independent tester of skipping.

**Showed:** A parent that clocked its model between a fork and the join ended `ok`, where the ordinary build has a conflict. A parent's next model crashed after a joined child had deleted the first.
Under Verilator 5.052, the audit aborted a design that copies a local array of unpacked structs.

**Cause:** A fork woke only the child, so the parent's sleeping logic marked none of its stores. A model's destructor told only the runtime of its own task. A copy took a struct's padding from the stack, which differs from call to call.

**Fix:** A fork wakes both sides. A child's will says whether it destroyed a model, at any depth, and its parent then wires its models afresh. A chunk clears its own variables that may have padding.
Wiring afresh after every join was tried first. It was dropped, since a parent that joins between rounds, and all its later children, would not have skipped for up to 131,072 evaluations.

**Test:** `test_a_parents_idle_logic_conflicts_with_its_child`, `test_parents_that_fork_in_any_order_give_the_ordinary_text` and, for padding, the newest Verilator's cases of
`test_selects_that_hang_over_agree_with_the_plain_build_in_every_signal`, in `tests/skipping/test_strays.py`.

**Cost:** A parent skips nothing in the 64 evaluations after a fork.
