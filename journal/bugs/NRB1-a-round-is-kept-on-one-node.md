# NRB1: on a busy cluster, a job's second round runs on one node

**Status:** fixed

**Found by:** the real night's accounts.

**Showed:** At half scale every list had ended after 287 s. The job of 60,000 tasks went on until 407 s, on three cores of 32.

**Cause:** `Payoff` compares a round's time with what its work would take on the owner's slots alone, and keeps later rounds at home if lending seems to have lost. A round that waits for other jobs always seems so.

**Fix:** The time for which other runs had the owner's slots, while children were pending, is no loss.

**Test:** `Placement.ARoundThatWaitedForOtherJobsDoesNotKeepTheNextAtHome`.
