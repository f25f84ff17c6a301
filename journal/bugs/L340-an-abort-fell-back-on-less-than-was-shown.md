# L340: an abort could fall back on less than had been shown

**Status:** fixed

**Found by:** a reader of every path that ends a run or replaces its progress. None was seen in use.

**Showed:** By reading, each of these dropped text or verdicts that a client had seen.

1. An abort that failed for any reason but a full disk was recorded without its tests, or without results.
2. A save with one copy replaced one with three.
3. A lead that could not write the text that it took over went on, and saved its shorter one.
4. A fourth report of a crash ended the run without results, even while a lead was recording its abort.
5. A lead whose input log was shorter than the progress rested on deleted the progress.
6. A lead that was cut off from its peers, but not from etcd, recorded an abort on its own disk alone, and the other holders then let go.
7. When a run was settled, its lead gave watching clients the text that it had held back, which an abort need not have kept.
8. Without a cluster, an abort that could not gather its tasks showed all of its text. The next reader gathered them, with the shorter text that had been saved beside them.

**Cause:** Each ending had a fallback of its own, which preferred ending the run to keeping what it had shown.

**Fix:** A run that has saved progress ends only with all of it, unless it is removed (`RunEntry::must_keep_progress`). See [shown.md](../shown.md).

**Test:** `src/cluster/node/shown_test.cc`, for 2; `Proposal.AnAbortIsNotLeftToALeadThatMayBeCutOff`, for 6; `AudienceTest.TextThatWasHeldBackIsNotShownAtAnAbort`, for 7; `tests/progress/test_crashing_leads.py`, for 4. The others have no test of their own.

**Cost:** An abort that cannot be recorded goes from lead to lead, with pauses of up to 30 s, until it can be or the run is removed.
