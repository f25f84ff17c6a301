# NON1: a lead that had let go of its answer waited for its own disk, though three others had room

**Status:** fixed

**Found by:** a tester who attacked the fix of NOE2.

**Showed:** Four nodes. A lead let go of a waiting answer, its own disk then filled, and the other three were given room. The job still waited 200 s later.

**Cause:** It came with the fix of [NOE2](NOE2-leads-wait-for-each-others-disks.md). Such a lead went on as the last lead does, which waits for its own disk, though it could still hand the job over.

**Fix:** It hands the job over once three other disks have room and its own has not. After three handovers the lead still waits for its own disk, as limits.md says.

**Test:** `tests/durability/test_full_input_logs.py::test_a_lead_that_has_let_go_of_its_answer_hands_over_once_other_disks_have_room`, which is the tester's case. That failed at 6bf1a47.

**Cost:** none.
