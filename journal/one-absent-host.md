# Why a power cut needs every host back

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

## Options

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

## What a user sees

A command that needs etcd exits with 4, names the member, and says to start it or to `recover`. `tine run` of a job that was accepted says the same, and stays.
If a job waits for a copy of its log, `run`, `wait` and `logs` name the node, and say to start it, remove it, or cancel the run.
