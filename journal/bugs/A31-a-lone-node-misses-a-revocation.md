# A31: a lone node that missed a revocation or an `assign` serves the old reader

**Status:** open

**Found by:** an independent reader of the manual.

**Showed:** One holder of five nodes was killed, Alice was revoked, and that holder was then started alone. It gave her the run.

**Cause:** It can reach nobody who knows.

**Fix:** None is possible for this case. What could be fixed is [S111](S111-a-stale-holder-outvotes-the-others.md) and [S112](S112-a-revoked-users-jobs-go-on.md).

Take two histories. In both, the holder is killed, later the others are lost, and it starts alone. In the second, Alice is revoked in between. Its disk, and every message that it gets, are the same in both, so it answers alike.
P39 demands that it serve her in the first, and P121 that it refuse her in the second. The same holds for `assign`, and for `rm` ([NNI5](NNI5-a-lone-holder-serves-a-removed-run.md)).

| Way out, weighed and not built | Why not |
|---|---|
| A node that has been out of touch serves only the administrator | It breaks P39 for every user, in the outage that P39 is for |
| It serves users only for some time after its last contact | It breaks P121 until then, and P39 afterwards |
| `revoke` fails while any node is down | That node would still serve her, and P121 says that it works with a node down |

**Test:** In `tests/isolation/test_holder_that_was_away.py`, `test_a_lone_holder_that_missed_nothing_serves_the_owner` is the first history. `test_a_lone_holder_that_missed_a_revocation_refuses_the_owner` is the second, and is expected to fail.

**Cost:** none.

**Breaks:** P121.

**Known issue:** A node that was down during a `revoke` or an `assign`, and comes back while it can reach no node that has heard, still gives the runs on its own disk to those who could read them before.
