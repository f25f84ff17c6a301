# L177: a timeout that a full lead handed over was taken for a cancel

**Status:** fixed

**Found by:** a tester, by reading.

**Showed:** It was not reproduced. A timed-out run waits without limit for the holders of its saved tests, and a cancelled one for four minutes, after which it goes without them.

**Cause:** `Lead::HandOverAbort` told the next lead of any abort by marking the run as cancelled.

**Fix:** It does not mark a timeout, which the next lead sees for itself.

**Test:** None fails without the fix: that takes a full lead, and all holders of a pack down for over four minutes.

**Cost:** None.
