# NQ1: what the security review suspected

**Status:** fixed

**Showed:** Nothing was reproduced; these are from reading.

**Cause:** A trail whose index repeats was read out of bounds. Records and exports were decoded with no allowance for elements. A malformed file in an offer counted as the disk's
refusal, which unprotected everybody's uploads. A client's time could keep a run from expiring, or hide it.

**Fix:** Each is checked now. Overlapping segments are refused by `ReadLoads`. Dismissed: importing a run again only adds copies of files that it names, once its
job and results have been compared.

**Test:** `test_one_index_is_not_taken_for_files_of_many_sizes` and `test_a_name_and_a_time_are_bounded`, which fail at 04c87ab. The trail and the allowances have none.

**Cost:** none.
