# What `recover` starts from, and what else the sweeps found

**The problem.** At 442b7b6, 57 of 20,000 seeds of unclean faults failed. We read about forty traces. The commonest cause was `recover` under a fault that lasts. It took the
member with the best log, as named by whichever member it asked first. One that was cut off named itself. One that was deaf was heard by all, so all gave up their logs for its
own, and none could rejoin it. One whose port was closed could not be given the order. After that no member that worked had a log, and the command had nothing to start from.

| Option | Verdict, by argument |
|---|---|
| Pass over members that are judged failed | Verdicts are in etcd, which is what is missing |
| Keep one's log until the survivor has been reached | Two histories would live side by side, and a cut can come a second later |
| Have the members agree on who is well connected | One that is cut off agrees with itself |
| **The command asks every member whom it hears, and chooses** | Chosen. It alone sees both sides of a cut |

Being in touch with a quorum comes first, and the log second: the vaults are the truth anyway, and a log that lags costs only removals and weights. For the same reason, when no
such member has a log, **etcd starts empty**. A member that votes alone, out of reach of the rest, no longer counts as a quorum. Of two histories that were started over, the later prevails even if it began empty; at first we forgot that, and a split kept both alive. And a member of the first history follows such a one once it has long heard it vote, unless most of the first history vote ([H940](bugs/H940-two-histories-give-way-to-each-other.md)). An order is checked again when it is carried
out, since the thread may have been stuck meanwhile.

## The other causes

Scenarios are in `recovery_test.cc`, `etcd_members_test.cc` and `stuck_nodes_test.cc`, in `src/cluster/node`. Our first six each failed with their fixes undone.

| Bug | Fix |
|---|---|
| With three or more empty disks and an empty etcd, a run was denied while its holder was down | A first era's census waits for every node ([denials.md](denials.md)) |
| A run that was put back, and whose holders were then emptied, was listed as running | One that was ever settled is shown so. No scenario |
| One that was put back with a file lost was never settled, so its other parts were never repaired or freed | It [goes back as settled](putting-back.md) |
| A copy for a proposal that etcd had forgotten was kept for ever | Its holder raises the entry's version past it |
| A change of the cluster was written to a history that was then given up, and the command waited for it | Every command writes its own configuration back if etcd's is older. No scenario |
| Two dead members of five could not be removed | Members that are leaving and do not vote are evicted first. One that still votes counts, but only if heard since the change: our first version counted one that had died 2 s before, and lost the quorum |
| A node that was cut off and draining could not be judged, for want of spare nodes; and it went on leading etcd | One that is leaving costs no spare, and hands over |
| A wrong byte in a node's key in etcd left it out of the roster for good, even once that member was rebuilt | A node that the roster lacks for two checks registers again. No scenario |
| A member whose disk failed took the one place for a learner again and again, so another never rejoined | After a failure it writes its charter first |
| A job was aborted because its input log was on the far side of a split | The new lead reads it through other nodes |
| A node whose disk hung stopped following the cluster at the next change of configuration, which it saved on the membership's thread. As a steward it then undid every repair | Saving, and moving etcd's member, have a thread of their own. `ANodeThatCannotSaveTheConfigurationStillFollowsTheCluster` |
| A lead that was replaced while its thread was stuck on its disk went on answering a worker, which therefore never freed the run | It resigns as soon as it hears |
| Each look at a run that had been given up spread a holder's outdated entry to a node that had let go of it | Only an answer is spread over what etcd has settled. No scenario |
| A job was aborted after 11 attempts at a task, whose node could not reach the lead | Those attempts do not count |

**Errors of the simulator.** A node's thread could be switched out in the middle of a step of the model of etcd. That looked like a stage going back, and once like a member that hung;
we suspected the census for a long time, and found it only by listing where each thread had last waited. A site's etcd had seats, which the model administrator tried to move. That
administrator did not `recover` a site's etcd when told to. Writes to two histories of etcd were judged as one. And a damaged tombstone, or an abort that etcd forgot, may rightly be put back.

## A result that its last holder knows only as proposed

A client can be told that a run is acknowledged while one holder has not heard so. If the other two were then emptied, and etcd lost the result too, the run was aborted as one of which
the cluster cannot tell, although that holder had the files. We saw it in one seed.

| Option | Verdict, by argument |
|---|---|
| Tell no client until every holder has heard | Without etcd, one holder cannot know that; so a result could not be read with two nodes down |
| Always adopt a proposal | With three disks lost it may be one that lost to another: a second answer |
| **Adopt the latest, if one or two disks were lost** | Chosen. Nothing else is proposed after a result has been chosen, and one of its three holders is left |

A disk that was rolled back is not found lost, so the latest is [now adopted with none lost too](absence.md). It could be the loser's in a run that was purged since, so [holders keep its tombstone](sweeps.md). The
simulated catastrophe no longer demands that a mere proposal is served once three disks have been emptied.

## An incarnation could repeat

An incarnation was a revision of etcd, so an etcd that had gone back could give the same one again. In one seed a run was acknowledged 0.7 s after etcd was emptied, naming a holder by its
incarnation from before. That holder's disk was then emptied, it registered at that very revision, and its missing copy went on counting. Entries that are put back have their incarnations
cleared, but this one was new.

| Option | Verdict, by argument |
|---|---|
| Clear the incarnations in entries of an earlier era | This entry was of the new era. Only its writer's roster was old |
| Put the era in the incarnation | A node may register before anybody has noticed that etcd went back |
| **Follow the revision with 23 bits of a nonce's hash** | Chosen. Incarnations still rise, and keep their size. It covers leads and the replicas of logs too |

Two lives of a node that register at the same revision are still confused once in 8 million times. `AnIncarnationDoesNotRepeatAfterEtcdHasBeenEmptied` fails without the nonce.
The seed proves nothing now: other changes had already made it pass.

## A submission that is repeated after etcd has gone back

In one seed a run was settled, etcd forgot it, and its submission was repeated and taken as new before the holders had put it back. So it was computed and settled twice.

| Option | Verdict, by argument |
|---|---|
| Every submission waits for the census | No job would run while one node is down after `recover` |
| A repeat asks the holders | They may be down, as they were in that seed |
| Every repeat waits for the census | So would one whose first try merely met a dead node |
| **The client reads the era before its first try, and a submission from another era waits** | Chosen. It costs one round trip and one read of etcd |

If the census then finds that runs may have been lost, the run is aborted, like any other in doubt. That branch has no scenario.

The extra round trip moved a scenario onto an older race, which 8 of its first 200 seeds had hit before. After etcd started over empty, the blank nodes took the era for the first and
accepted a job; 0.3 s later a node that remembered another era ended it, and the job was aborted. Now a node holds submissions for up to 3 s, once, while a first era's census is
incomplete, and all 200 seeds pass. A node that comes later than that [now joins that era](bugs/K54-late-node-aborts-jobs.md).

## Six seeds of 20,000, at 624157c

Seeds 3,000,000 to 3,019,999. Three jobs never finished (3000530, 3005935, 3006272), one change of the cluster did not (3009270), one copy was never freed (3015915), and **one copy that counted was not there** (3017088).
The last kind is [mended](putting-back.md), as are two earlier seeds in which a run stayed recorded for ever. [sweeps.md](sweeps.md) has the rest.
