# H3633: the removal of a lead waits for a root that reads stdin

**Status:** open

**Known issue:** `cluster remove` or `drain` of a node waits for as long as a job that it leads waits for stdin; end or cancel that job.

**Breaks:** P72, P68.

**Found by:** an independent tester of faults.

**Showed:** The removal said "1 runs have yet to end", and had not ended after 100 s.

**Cause:** not traced. The lead does not hand such a run over.

**Fix:** none has been tried. Hand it over, as at the loss of its lead.

**Test:** `tests/administration/test_removing_a_lead.py`.
