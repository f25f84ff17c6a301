# NOL1: a drain counted a rotten copy, since another run there shared the file

**Status:** fixed

**Found by:** a tester of [NOA1](NOA1-repair-falls-behind.md)'s fix, which caused it

**Showed:** With one chunk rotten unseen, `drain` succeeded and no run was said to be short, though one had gone from three sound copies to two.

**Cause:** A holder chose which files it need not read once for a whole message, before it had fetched anything. So it did not know that a run which was moving in named a file that it had proved for another.

**Fix:** That is worked out for each run. After every round, a file that any run has without such a proof is read.

**Test:** `Recovery.AFileThatIsProvedForOneRunIsReadForAnotherThatMovesIn`.

**Cost:** None beyond that reading.
