# Putting runs back

**The problem.** After etcd has gone back, each holder puts its runs back ([forgetting.md](forgetting.md)). They went back as *recorded*, so that nobody would let go of
a copy before a lead had proved the others. Four bugs came of that, or sat beside it.

- Thousands of runs each waited for a lead, for minutes, outside repair. The checker [lost 32](repair.md#runs-that-were-put-back-were-outside-repair).
- `bin restore` did not tell the holders of a recorded run, and `wait` then believed a holder that had it in the bin: "no run".
- A run whose entry in etcd matched its holders' was not put back at all, so its old proofs still counted (seed 7105 at 5e5fb82).
- A recorded run whose file was lost waited for ever, unless it had once been settled.

| Option | Verdict, by argument |
|---|---|
| Repair takes a recorded run that has an end time (5e5fb82) | A state that three files must know of, and each run still needs a lead |
| Repair settles such runs, by the batch | The same state, and a second way to settle |
| Repair takes every recorded run | It could replace the one holder that has told a client, and the run would be called running again |
| **It goes back as settled, with every holder unproved** | Chosen. That is what a holder already writes of a damaged copy, and repair needs nothing new |

*Recorded* had also kept nodes from letting go. That is now a rule of its own: **a node keeps a part while any holder that etcd names for it is unproved**, and adds itself to
the list. So an entry from a stale holder can cost no copy, and repair learns where to look. A repair that cannot make three copies drops no name from such a list.
At first we forgot to shorten it later: three holders that were proved one by one left a dead fourth listed for ever (seed 9100438).

## The copy that counted and was gone

Our first reading of seed 7105 was that a repair had reused a forgotten version, and that every write should carry the present era. The trace shows the same version twice, but we now read it so:
a slow holder was replaced and let go; etcd was restored to before that, and named it again, in an incarnation that was still live. The next repair asked only the holders that had restarted.
A new version would not have asked it either. And stamping the era on any write is unsafe: a removal would have made a stale list of holders outrank the nodes that really have the copies.

So **no proof outlives its era**. A holder puts back every run of an earlier era, even one that etcd has just as it is kept, before it lets go of anything. The price is that each run is written
twice more and read again after any new era. After `recover` that was so already, since every node registers afresh.

## No run stays recorded

Only runs that were between their last two writes are still recorded afterwards, and a lead settles them. We went through what it can wait for.

| It waits for | Now |
|---|---|
| The census; or three nodes that can take a copy; or a holder that is down | It waits, until they return or are removed |
| A file from a node that has been removed | That node is not asked, so the file is known to be lost |
| A file that all holders lack, ten times running, of a result that was adopted | It is aborted, as a run of which the cluster cannot tell. A mere proposal may never have been whole |
| The same, of any other | It is settled, with no copy counted. Three disks have gone, and the other holders may have told a client already |

An adopted result is now secured once as it is, before any holder hears that it is settled. Otherwise the holder of an input could have told a client of results that were on no disk.

## The bin

A holder's word on the bin is no longer taken over etcd's for a recorded run. `bin restore` is written even if the run is not in the bin, since a holder may be about to put back a removal
that etcd has forgotten; and it does not deny a run that has yet to be put back.

**Checked**, on a loaded host. Five of the six new scenarios in `recovery_test.cc` fail at 0e5e4f8; the sixth guards the new rule. The checker with `--only go_on_without_proof` held with
seed 315 (2 faults) and seed 202 (4 faults, 569 jobs), and every copy was seen whole within 2.1 s. Seed 315 also held once before the change, so only its scenario shows that cure.

**Still weak.** While all three holders of one part of a recorded run are down, its other parts are not repaired.
