# A power cut after which one host stays down

**The problem.** After a power cut, four members of five with whole disks take no job, and two whole copies of an input log are not believed ([H108](bugs/H108-one-dead-host-after-a-power-cut.md)).
Two promises meet here: jobs go on while two nodes are down, and no acknowledged run is denied or answered twice while two disks are old.

## The four cannot tell these two pasts apart

| | Harmless | Harmful |
|---|---|---|
| At first | A job runs. All five members, a to e, have the same log | The same. The volumes of a and b are snapshotted |
| Then | All lose power | c and d lose power. With a, b and e, the job ends and is acknowledged. They lose power too |
| At last | a to d start | a to d start, a and b from their snapshots |

The four disks are the same in both, byte for byte. So a rule that finishes the job in the first past computes it again in the second, where it may read another time from the clock;
and a rule that lets `ls` succeed leaves out what was acknowledged. Only e knows. An input log is the same case with three copies: two that are old look like two that are whole, and a task may have
used, and shown, a value that only the third has.

Each past is within one of the promises, so no rule keeps both. We keep the answer.

## Options for five members

All were judged by argument, and none was built.

| Option | Verdict |
|---|---|
| Go on from the greatest of four logs, or only if they are equal | They are equal above. Sound only if an absent host counts as one of the two old disks, which is a weaker promise |
| Wait for some minutes first | Time says nothing of what e has |
| A mark of a clean stop, a boot id, or inodes | A power cut leaves no mark, and a snapshot has the rest |
| Compare the times of the disks' last writes | They are the same above |
| Commit on four members of five | One absent host could be spared, but no job would be taken with two down |
| Five copies of each input log | One absent host could be spared in the second case. Each append would wait for five disks, and it is a new format. The first case remains |
| A counter outside the disk, such as a TPM's | Sound, but it needs hardware, and a write to it for each commit |
| `recover` by itself after a time | Safe, and new jobs would run. But it aborts every job in flight because one host boots slowly, so it stays the administrator's choice |
| The same, but hold those jobs until e shows that nothing was lost | The most promising: new jobs would run. The old ones and `ls` would still wait for e, and it needs a proof that joins two eras |

## What was built: a write on four disks

The argument is about three disks. A write that is on four outlasts two old ones and one that is absent. So from twelve nodes up etcd has seven members, and an input log four replicas, of which any three that are whole are believed.
Twelve leaves five nodes to take the seats of members that die. The members add the sixth and the seventh seat themselves. While there are six, every node is a witness, as with four.

For the logs that was all. For etcd, "six reports will do" was our first guess, and was wrong in three ways. Each was found by argument, before any code.

| Fault | Rule |
|---|---|
| The absent member may be running, and lag. With three laggards that are cleared, it is a quorum | It counts as a laggard. But then only two others could be cleared, and if one log is longer than all the rest, as the last leader's often is, three make no quorum. So there are two bars: if the absent member lacks a commit, two reports have it. Three may lag the greatest log, and two the second greatest |
| It may be paused, as a candidate or a leader, with votes or acknowledgements that old disks have since forgotten. The usual round ends each member's election, and cannot end that one's | Each of the six stops its etcd, and saves a term 2^20 beyond any that one of them has seen. They repeat that until all have the same. etcd has no command for it, so the node adds the one record to its log |
| Seven seats need not have had seven voters | A member's charter says that it has seen seven, and six ever since. No eviction leaves five until four members have saved the opposite |

A second reader found two more, and showed each on the members' state machines.

| Fault | Rule |
|---|---|
| A member could go back to the round of all seven, whose stale reports clear other laggards ([L680](bugs/L680-two-rounds-clear-four-laggards.md)) | It begins a new life first |
| A learner that had just been promoted reported no log ([L681](bugs/L681-a-promoted-learner-hides-its-log.md)) | It does without nobody until it has saved a vote |

| Not taken | Why |
|---|---|
| Refusing the absent member's certificate, as a fence | It writes on streams that the others dial, which etcd does not check against the list |
| Starting over from the greatest log, under a new cluster id | That is a new era, which aborts the jobs in flight |
| Six members | They also commit on four disks, but not while one is being replaced |
| Seven from seven nodes up | No node would be left to take a seat, and every small cluster would pay for two more members |

`restart_rule_test.cc` checks the two bars for seven logs in each of three or four positions, with any two old. It also shows that leaving the absent member out of the count forgets a commit.
The simulated etcd has no terms, so the simulator shows only that the fence is raised when it must be. That real etcd goes on from the raised term is a test of its own.

| Measured, with one member absent | From the cut until jobs go on |
|---|---|
| The simulator, twelve nodes, six seeds | 15 to 20 s, of which 2 to 5 are the hosts' start and 10 the wait for the last |
| The simulator, 200 nodes with a lease of 20 s, one seed | 15 s. A run that the absent host led waits for its lease as well |
| Twelve real nodes that had grown from five members to seven, once, at a load of about 110 | 13 s from their start to the end of a job |

On 16 real nodes with 32 lists that log values, none was waiting after 75 s, whether the absent host was a member or not; once each. The simulator cannot cut the power of 400 nodes: it needs more stacks than Linux lets one process map.

Below twelve nodes nothing has changed. Letting new jobs run there, while only the doubtful ones wait, still needs the proof that joins two eras, and was not tried.

## What a user sees while it waits

A command that needs etcd exits with 4, names the member, and says to start it or to `recover`. `tine run` of a job that was accepted says the same, and stays.
If a job waits for a copy of its log, `run`, `wait` and `logs` name the node, and say to start it, remove it, or cancel the run.
