# NNM1: a second `recover` forgets that the first etcd may have had three voters

**Status:** open, not tried

**Showed:** on seven real nodes. Two members lost their disks and gave up their votes, and two of the other three were paused. After `recover`, jobs were rightly refused. One of the paused two was drained, so its seat moved and four voted. After a second `recover`, a run was acknowledged. The two woke alone, and denied its shortened id to a user whose folder was as old. That breaks P35 and P37.

**Cause:** the fix for [NNG2](NNG2-three-voters-that-nobody-remembers.md) lets two be away once three members say that they know the earlier voters. `CensusTable::Update` carries an unfinished census's `seated` and `most_away` into the next era, but counts `informed` afresh. The members then speak of the second etcd, which had four voters, and are taken to speak of the first.

**Fix:** none yet. An unfinished census with fewer than three informed could pass on a `most_away` of one. Also, `informed` should count only members of the history that is waited for: `Member::NoteAllegianceLocked` lets any that has voted among four say that it knows.

**Test:** `tests/test_three_voters.py::test_two_voters_deny_no_run_after_a_seat_has_moved_and_etcd_has_started_over_again`, which is expected to fail.

**Cost:** none yet.

**Known issue:** if etcd had only three voters of five when you used `recover`, and two of those are still away, then moving a seat and using `recover` again lets jobs run too soon. If the two come back while the rest are out of reach, they can say that such a run does not exist. Start them, or use `tine cluster remove --force` on them, before a second `recover`.
