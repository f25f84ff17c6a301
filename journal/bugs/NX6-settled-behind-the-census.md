# NX6: a holder settled a run after it had told the census otherwise

**Status:** fixed

**Showed:** In the simulator, etcd went back while a holder was proving its copy. It then kept the run as settled, in the era that had ended.

**Cause:** It looked at the era before the proof, which can take minutes.

**Fix:** It looks under the run's lock, just before it saves. A node waits for those locks before it puts its runs back.

**Test:** `Recovery.NorOnThoseWhoHearOfItWhileTheyProveTheirCopies`, which fails without the fix.

**Cost:** none.
