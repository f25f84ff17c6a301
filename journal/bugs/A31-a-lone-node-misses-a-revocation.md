# A31: a lone node that missed a revocation or an `assign` serves the old reader

**Status:** open

**Known issue:** Nodes that are cut off from all that have heard of a `revoke`, an `assign` or an `rm` can still give a run to its former reader; stop such nodes, or mend their network.

**Breaks:** P121, P120.

**Found by:** an independent reader of the manual.

**Showed:** One holder of five nodes was killed, Alice was revoked, and that holder was then started alone. It gave her the run.

**Cause:** It can reach nobody who knows.

**Fix:** A node that has restarted, and has heard from neither etcd nor another node since, serves only the administrator. A user's command says so, and exits with 4. For `assign` and `rm` ([NNI5](NNI5-a-lone-holder-serves-a-removed-run.md)) that other node must have the run. [The design](../absences-and-rights.md).

Take two histories. In both, the holder is killed, later the others are lost, and it starts alone. In the second, Alice is revoked in between. Its disk, and every message that it gets, are the same in both, so it answers alike.
P39 demanded that it serve her in the first, and P121 that it refuse her in the second. P39 has given way.

**Test:** `Rights.AHolderThatComesBackAloneServesOnlyTheAdministrator` and `ANodeThatKnowsNothingOfARunDoesNotVouchForAHolderThatWasAway`; `tests/isolation/test_holder_that_was_away.py`.

**Cost:** a user cannot fetch a run from a lone holder that has restarted. The administrator can.

**What is left:** nodes that are cut off from all that have heard go by what they last heard: one that stayed up, or two that restarted and reach only each other. The last two tests of `rights_test.cc` assert that.
To serve users only with a quorum would close it, at a cost in availability; that has not been tried. `test_two_holders_that_missed_a_revocation_refuse_the_owner`, in `tests/isolation/test_holder_that_was_away.py`, is expected to fail.
