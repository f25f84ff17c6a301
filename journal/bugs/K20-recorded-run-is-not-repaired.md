# K20: a recorded run's parts are not repaired while all holders of one part are down

**Status:** dismissed

**Showed:** By reading only.

**Cause:** Repair leaves a recorded run to its lead, since a holder that may have told a client must stay listed.

**Fix:** None. It takes three nodes down at once to begin, and more losses to cost a copy, which is beyond any two. The run is not called acknowledged meanwhile, and is settled when one of the three returns or they are removed. A second reader agrees, also by argument.

**Test:** none added. `Recovery.ARunDoesNotStayRecordedOnceItsFilesAreLost` covers their removal.

**Cost:** none.
