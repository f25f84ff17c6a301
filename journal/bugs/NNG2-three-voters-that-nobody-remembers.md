# NNG2: `recover` takes jobs beside two of three voters, if nobody remembers that there were three

**Status:** fixed

**Showed:** on five real nodes, in three ways, at cb8a028 too. etcd had five seats and three voters, of which two were paused. After `recover`, a run was acknowledged. The two woke alone, and denied its shortened id.

1. Two members had lost their disks, and both gave up their votes in order to rejoin.
2. After an earlier `recover`, two nodes were heard whose members had not rejoined. The third voter then got an old disk.
3. A drain of two members that were down was interrupted, and undone by `resume`. The third voter then got an old disk.

**Cause:** the fix for [NK1](NK1-jobs-beside-two-old-members-of-three.md) lets two be away unless some member says that there were only three voters. In the first case none had saved that. In the others, only the old disk had.

**Fix:** one for each way.

1. Two may be away only if three of those that are back had voted with their logs until etcd started over.
2. A census is complete only once all seats but one have voted. So an etcd that has never had four voters denies nothing.
3. `resume` first moves or drops the seats of such members. Until then they are draining, which the census can see.

**Test:** the three in `tests/one_answer/test_three_voters.py`, which fail at cb8a028. The first two were also seen to fail at 5c6837c.

**Cost:** availability. After `recover` with two members of five away, jobs wait for one of them, or for their removal, if any of the other three had lost its log, or restarts before it has rejoined. With five seats, `ls` waits for a fourth vote. The census has one more field.
