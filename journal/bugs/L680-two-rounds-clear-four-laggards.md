# L680: two rounds of reports could clear a quorum of members that lack a commit

**Status:** fixed

**Found by:** a second reader of [the design](../one-absent-host.md), by argument. It was in no release.

**Showed:** on seven `MemberState`s, with each message delivered by hand. Six had reported for a round of all seven, and the seventh was paused. They then did without it, and three laggards were cleared.
A fourth laggard heard none of that, but heard the seventh wake, and was cleared by the first round's reports. Four such members can elect a leader that lacks an acknowledged run. It takes two old disks, and was not seen on real nodes.

**Cause:** a round is named by the members' lives, and a member could go back to an earlier round with no life having changed. The two rounds rank the laggards differently, and each clears three.

**Fix:** a member that has reported without another, and is not cleared, begins a new life before it reports with all again. So only reports that were made since can clear it.

**Test:** `SevenMembers.ReportsFromBeforeARoundWithoutOneClearNobodyAfterIt`.

**Cost:** one more round of reports, if the absent member returns just then.
