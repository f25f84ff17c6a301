# NNA2: a node counted as crawling for as long as one of its tasks waited

**Status:** fixed

**Showed:** From reading. A parent that had crawled just before it began a long join kept its node away from the last children of that run's forks.

**Cause:** A sandbox is judged only while it runs, and the last verdict was repeated meanwhile.

**Fix:** The scheduler takes no notice of it for a task that waits.

**Test:** `CrawlingLead.IsNotJudgedByARootThatHasSinceBegunToWait`, which fails without the fix.

**Cost:** None.
