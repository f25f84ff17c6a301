# NOL2: a backup never won against a crawling task that reads the clock

**Status:** fixed

**Found by:** a tester who attacked the fix of NOH7.

**Showed:** A task of 35 s read the clock now and then, and was held to 3% of a core. Five backups failed, and it had not ended after 240 s. That breaks P66.

**Cause:** It came with the fix of [NOH7](NOH7-hung-task-lost-its-readings.md), by which the crawling attempt commits at least every 16 s. A backup read the task's logged values once, and took longer than that to replay them. So its own values never followed the last that were committed.

**Fix:** An attempt that has used up what it read asks for more, and takes values of its own only when there is none. The crawling attempt can still commit in the half second before the backup does; the backup then fails at its end, and the next is tried.

**Test:** `TaskLogTest.ABackupFollowsWhatIsCommittedWhileItCatchesUpAndThenWins`, which fails without the fix.

**Cost:** one more request to the lead by an attempt that replays logged values, and one for each commit that it trails.
