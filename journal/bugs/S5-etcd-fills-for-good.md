# S5: jobs with long arguments filled etcd for good

**Status:** partly fixed

**Showed:** About 500 jobs with 480 KB of arguments raised etcd's NOSPACE alarm. Nothing ran or could be removed, even after a restart.

**Cause:** etcd kept 10,000 revisions whatever their size, within 2 GiB, and nothing cleared its alarm.

**Fix:** The quota is 8 GiB. A thread beside each member compacts by bytes, and on an alarm compacts, defragments and disarms. Large jobs are refused from half of the quota and all
from three quarters, naming `rm` and `bin purge`, which still work. Listings are read in pages of about 2 MiB, and keep only the entries that they need.
With 22,000 small runs on three nodes of 256 MiB, `ls` and a shortened id took 1.3 s and no node passed 70 MiB; a restart and its repair took 16 s and 137 MiB. 50,000 were
not tried. etcd held 380 bytes for each run, so 6 GiB is some 19,000 nights of 900.

**Test:** `tests/test_full_etcd.py`, whose two tests fail at 04c87ab; `RunTable.LargeEntriesComeAFewAtATimeAndNeedNotBeKept`.
The rest is `test_a_year_of_runs_with_a_thousand_inputs_fits_in_etcd`, expected to fail; see also NZ2 and NZ5. With a quota of 24 MiB, 629 jobs on three nodes kept their answers through
alarms every few seconds and a dozen kills, and no era began.

**Cost:** a member can take 8 GiB of disk, and answers nothing while it is defragmented. One more read for a long listing.

**Known issue:** Runs with thousands of inputs take 110 bytes of etcd for each, so 900 a night with 1,000 inputs each must be purged within 40 nights; and a burst of them can make each member of
etcd hold gigabytes for a while. Pack many small inputs into one.
