# NND2: a run that had lost a dozen parts was not repaired at all

**Status:** fixed

**Showed:** Three disks of four were emptied, and a run lost about 16 of its groups of inputs. What the fourth disk had got no new copy.

**Cause:** A repair gives up after it has chosen holders 12 times, which is meant for full disks. Each part that it must leave took one or two of those.

**Fix:** Each such part allows two more.

**Test:** `tests/durability/test_many_inputs.py::test_what_is_left_is_repaired_however_many_groups_are_lost`, which fails without it.

**Cost:** none.
