# NNO3: all members gave up their logs at once

**Status:** fixed

**Showed:** in the simulator. Three members of an etcd that had once been started over were down, and `recover` started it empty on a fourth. The three came back together. All four gave up their logs in the same instant, and etcd waited for the fifth, or for another `recover`. No run was lost.

**Cause:** two rules pointed at each other. The three gave way to the later start, and the fourth gave way to a majority of strangers.

**Fix:** strangers that will give way to a member do not count towards that majority.

**Test:** `Council.OneThatStartedOverLaterStaysWhileTheMajorityGivesWayToIt` in `src/cluster/etcd`, which fails without the fix.

**Cost:** none.
