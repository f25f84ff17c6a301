# L195: after a lost lead and an abort, a joined child can be `passed` with its files gone and unnamed

**Status:** fixed

**Found by:** an independent tester who checked a record of clients' requests. It was seen once, with four of five disks full, a cancel, and the lead killed just then.

**Showed:** Of 400 forked children, 19 had steps, text and a verdict but no file, and were not named as lost. None had been shown before the abort. That may well have been [L196](L196-children-of-a-lost-lead-are-not-named.md), which is fixed. This page is for a second cause, which was found by reading.

**Cause:** By reading: `Attempt::Publish` publishes a batch of steps, and only then witnesses their joins, from which `Publication` learns which children have files. Progress that is saved between the two has the steps without that note. The next lead takes those children to have had no files.

**Fix:** A child whose step has come, and whose join is yet to be witnessed, counts as having files. To swap the two calls would be wrong: a witnessed child leaves the saved quick answers, and its step would not be there yet.

**Test:** `Publication.AChildWhoseJoinWasSavedBeforeItWasWitnessedIsNotTakenToHaveNoFiles` in `src/runs/run/publication_test.cc`, which was expected to fail. It shows that order of calls; no test shows the race on a cluster.

**Cost:** A set's entry for each child of a batch of joins, for a moment; not measured. After that race, a lost lead and an abort, a child that had no files may be called unfinished.
