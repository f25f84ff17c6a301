# L681: a member that had just been promoted hid its log after a power cut

**Status:** fixed

**Found by:** a second reader of [the design](../one-absent-host.md), by argument. It was in no release.

**Showed:** on seven `MemberState`s. A commit was on a new member, on the one that stayed down, and on two whose disks then went back. The other five logs lacked it, and all five were cleared. It was not seen on real nodes.

**Cause:** a member whose charter said that it had never voted reported no log, as if its disk were empty. But etcd counts a learner from its promotion, and the charter is saved only afterwards. So a sound disk was passed over, beside the two that may be old.

**Fix:** only a member that has no log leaves it to the others. One that has a log, and has not saved a vote with it, does without nobody.

**Test:** `SevenMembers.ALogThatMayHaveCountedInACommitIsNotPassedOver`.

**Cost:** if the power is cut in the seconds while a new member catches up, etcd waits for all seven.
