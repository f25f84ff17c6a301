# NND1: one lost file let the sound files of its part decay

**Status:** fixed

**Showed:** One input of 151 was spoiled on its three holders. The others of its group got no new copy when a holder was emptied, died or was removed. So it was with a run's outputs and text, if one output was lost.

**Cause:** A part that could not be fetched whole was left alone. With S5's groups, that went for inputs too.

**Fix:** A holder of such a part fetches and pins all of it that live nodes have. If fewer than three holders are alive, others are added. None counts as a proved copy.

**Test:** `tests/durability/test_many_inputs.py`: `test_an_input_that_is_lost_takes_no_other_with_it` and `test_nor_does_an_output`, which fail without it.

**Cost:** each try at repairing such a run also looks for those files. Its entry may list more than three holders of the part.
