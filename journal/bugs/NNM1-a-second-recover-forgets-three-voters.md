# NNM1: a second `recover` forgets that the first etcd may have had three voters

**Status:** fixed

**Showed:** on seven real nodes. Two members lost their disks and gave up their votes, and two of the other three were paused. After `recover`, jobs were rightly refused. One of the paused two was drained, so its seat moved and four voted. After a second `recover`, a run was acknowledged. The two woke alone, and denied its shortened id to a user whose folder was as old. That breaks P35 and P37.

**Cause:** the fix for [NNG2](NNG2-three-voters-that-nobody-remembers.md) lets two be away once three members say that they know the earlier voters. `CensusTable::Update` carries an unfinished census's `seated` and `most_away` into the next era, but counts `informed` afresh. The members then speak of the second etcd, which had four voters, and are taken to speak of the first.

**Fix:** an unfinished census with fewer than three informed passes on a `most_away` of one. Its sibling is [NNO1](NNO1-new-members-vouch-for-the-old-voters.md).

**Test:** `tests/one_answer/test_three_voters.py::test_two_voters_deny_no_run_after_a_seat_has_moved_and_etcd_has_started_over_again`, which failed twice of twice without the fix.

**Cost:** after a second `recover` with two members away since before the first, jobs may wait until one of them is back or removed.
