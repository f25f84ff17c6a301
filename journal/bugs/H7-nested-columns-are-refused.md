# H7: a child that filled a matrix by nested columns was refused

**Status:** fixed

**Showed:** "A blob of 1074554 bytes is too large", with no fault.

**Cause:** A child hands on its children's patches as one, and a full section was sealed only after the whole patch.

**Fix:** A section is also sealed before a part that its overlay would have no room for.

**Test:** `tests/bounds/test_rounds.py::test_a_child_can_hand_on_all_the_columns_that_its_own_children_wrote`, which fails at 04c87ab.

**Cost:** A section that gets between 768 KiB and 1 MiB of parts now has two overlays instead of one.
