# K19: runs were lost while repair lagged

**Status:** dismissed

**Showed:** In four old runs of the checker, on a third loss before repair had made up for the first two.

**Cause:** Repair takes time, and longer for a common program or a huge input.

**Fix:** None. No run was lost to two losses, and to shorten repair is speed work. It was not measured again. L22 and L23, in the same code, are fixed. A second reader agrees that no promise is broken: each of those runs lost three holders between two repairs. The checker still fails a repair that takes over 60 s.

**Test:** none added.

**Cost:** none.
