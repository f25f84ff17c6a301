# The promise checker

**Problem.** The promises are about what users see while nodes fail, so they have to be judged from outside.
[docs/promises.md](../docs/promises.md) says what is checked and what was run. This is why it has that shape.

**Partitions.** The nodes of `tine cluster up` share one address and all dial from 127.0.0.1, so a packet filter cannot
tell who is sending. The checker therefore uses `cluster init` and `tine node`, each node in its own network namespace.
That is also how real hosts are set up. All of it runs inside one user and process namespace, so it needs no root, and
nothing outlives it.

**The reference for logged calls.** A clock's readings differ on every run, so there is no answer to compute beforehand.
At first the job saved its readings, and the reference took them as an input; that could not compare the steps. With
`export` and `import`, the reference is a standalone rerun of the same log, and everything is compared.

**When to rerun.** Leaving the reference and the rerun of every job to the end took 160 s for 905 jobs, longer than the
115 s of faults. Now both follow the job at once, so that reruns are under faults too. A quarter are still left to the
end, since that is what shows an input log to have outlasted the lost disks.

**Clock jumps: a false alarm.** With libfaketime, four jobs hung for three minutes, each waiting for blobs on a node that
had just restarted, and went on when gdb attached. libfaketime also moves the absolute deadline of a monotonic timerfd,
which is how Asio asks for a timer that is already due: in a five-line test, such a timer never fired at +60 s or at
-86,400 s. That would lose a redial. With a shim that moves `CLOCK_REALTIME` alone, the same seed had no hang. That the
lost timer was the cause is inferred, not seen.

**What it found.**

- A lead with a full disk aborted its runs, in place of handing them over. Another caller's failed write had dropped
  their blobs, so the error was "not saved here", which did not count as trouble on the node.
- A node whose vault's index had flipped bits would not start, or ran on without being able to mend or free anything.
  Such a vault is now set aside. `quick_check` missed one such index; `integrity_check` also compares tables with their
  indexes.
- **Acknowledged runs were lost**, from about 750 s into a run of 300 faults. A node that restarts has to prove its share
  again, which for each run costs a write to etcd and a synced manifest on every holder; and every run shares the
  program's holders. By their logs the stewards managed about 120 runs a second and, with thousands of runs and a
  restart every few seconds, were never idle. Real losses waited in that queue until a third disk was damaged, more
  than 20 s later. More threads would only move the limit, and ordering by the number of unproven holders cannot tell
  an empty disk from a restart. Only the node knows which it is, so as it starts it now fetches what it lacks, with no
  write to etcd. The same seed then lost four other runs, whose last holder was cut off for all of the time allowed for
  repair; that flaw of the checker may have had a part in the first losses too. The backlog remained until
  [repair was rebuilt](repair.md).
- `tine wait` failed at once when a run's only remaining copy was on a node that came back a second later. It now waits.
- A member of etcd that had rejoined was still not voting after 85 s, and logged nothing. The cause is not known. It now
  starts over after 25 s.
- When every node was killed while `tine run` was fetching outputs, it left a `--result` file with the answer beside an
  incomplete `--out` folder. The result is now written last.

**A lead that ignores its epoch** was missed at first. Jobs took a third of a second, so the successor had always finished
before the old lead woke. One fault now starts a job that prints the time for 20 s, less its longest stop, and pauses its
lead until the successor has printed something. The old lead then ends first, with other text. That fault and its jobs
come on top of the seed's own, which stay as they were.

**Jobs that check their own values** were added because one node is a poor reference for paths that it shares, and the other jobs'
sums were too small to be folded where they ran. A planted double fold is caught. They thinned the logged jobs from 2 in 9
to 2 in 13, which may be why a log entry used too early is now missed. Cutting off the lead of a job that prints the time did not
show that bug either: the client heard nothing more from that lead. Nor did drawing only logged jobs (`--kinds`). What does is to leave the lead two peers
for half a second and then kill it: it goes on working, while its log's replicas are usually out of reach. Neither option changes what a seed draws by default.

## Runs that were lost

**Repair lagged again, at cb9baf4**, with the host's load at 70 to 120, and 44 jobs' runs were lost: 42 could not be fetched at the
end, one lacked its input, and one could not be fetched for a time. Ten of them also failed their replay for that reason. No answer differed.
Twice, two disks were emptied, and more were damaged after the 20 s allowed, when repair had not finished.

| Emptied | Ready again | Then | Jobs lost |
|---|---|---|---|
| n6 and n0, at 1,064 s | 1,074 s | At 1,095 s, 200 bits flip on n7, which sets its vault aside | 5. An old copy of n0's disk later brought one back |
| n8 and n1, at 1,365 s | 1,371 s | At 1,391 s, n0 and n4 are emptied | 39 |

The nodes' logs name 115 runs, counting reruns. We took these for the causes, from the logs and the code.
[The real one](repair.md#the-rate) lay under the second.

- All 1,701 reports of a loss are n1's. By its count of repairs it was steward of three of the eight shards, with no more lanes
  than a steward of one. It was itself paused and killed the first time, and emptied the second.
- A holder fetches the 128 runs of a batch one at a time. After n1 came back empty, its first batches took 16 s.
- The order of repair cannot tell an empty disk from a restart, and goes by a run's worst part, which is often the program
  that nearly all share. There were some 260,000 repairs, for about 6,000 runs.

**And again at a3b764a**, at a load of 30 to 75, as two pairs of disks were emptied. The audit was stopped with 1,077 jobs still to
fetch, so the 3 jobs that it had found lost are a lower bound. The checker has since gained the straggler, so to draw the same jobs as
in these two runs, first `git checkout cb9baf4 -- tests/promises`.

## An acknowledged run with no steps

At 8345c48, one job in 4,983 had a rerun with "different steps". Its `steps_hash` was right; `tine steps` had printed nothing, and
exited with 0. The order of events is from the record and the logs, and the cause from reading the code.

| At | |
|---|---|
| 1,138.9 s | The cluster splits, with the run's lead and the holders of its results on the side without etcd. The lead has recorded the result in etcd, and its holders sync it as settled |
| 1,145.5 s | The client's node cannot read etcd, and so asks the holders. The client is rightly given the acknowledged result |
| 1,147.1 s | The split has healed. `tine steps` finds the run in etcd, recorded and not settled. It takes that for a run between leads, which has nothing to show |
| About 1,148 s | A new lead settles it |

Since 29350b8 a client gives such a run 3 s to be settled, and after that shows its saved text and steps. Two unit tests cover that.
A long run of the checker seldom meets this moment, so a later pass says little about the cure. Until the run is settled, `tine ls` still calls it running.

## Faults that are not clean

**Problem.** At 1d053b8 the checker passed, and nine scripts from outside broke the promises. It had three blind spots. Each of its faults stopped the node
first, so a check at start-up found the damage. Each healed within 25 s, so waiting was always a cure. And it believed `replicas`, so a missing
copy showed only if the other two happened to be lost.

**Counting copies.**

| Option | |
|---|---|
| Ask Tine, or use its library | That is what failed |
| Decode the manifests and records | The checker would follow every change of a format. One changed while this was written |
| Look for known chunks in the packs | It sees no steps, logs or small files, nor whether they are pinned |
| **Read the index's tables, and hash every blob** | Chosen. The record is the pinned file that contains the client's output hash, and it names the files whose roots it contains. It read 1d053b8's vaults and today's unchanged |

It reads a copy of the index and its log, so it takes none of SQLite's locks, and sees what a restart would. That is how it saw that one bit in the
log silently undid every later commit. With about 2,000 runs a count took 0.4 s on average and 6 s at most, at a load of 60 to 160 on 32 cores.

A first version kept to the first record that it found, and raised a false alarm: a lead that was replaced had left a record of the same answer,
which was rightly collected. Now any record of that answer will do.

**A bad disk.** A loop device and `fsfreeze` need root, and leave processes that cannot be killed. A seccomp listener around the node would reach etcd too, but a
process can have only one, and each sandbox makes its own. So the node has a preloaded library, and only etcd a listener. Opening and renaming files do not hang.

**Aiming at etcd.** Most bytes of its database are free pages and old revisions, so the checker walks the tree to the live records. It does not know which
bit of a value matters, so it flips one in each of 200, mostly near the start. At 1d053b8, four such faults broke four claims.

**Overlapping.** Six faults of two minutes each, if each were one of the two nodes that may be down, would halve the rate of all the others. So a lasting fault is
a third, once it should have been worked around. That is stricter than the promise for a dead node only in that it is not dead. Faults that need two disks were at first overtaken
until the end, where they fell one by one with nothing beside them. They now keep their place.

**What it catches at 1d053b8.** Each was one short run with one to four clients, unless it says otherwise. `TINE_BUILD` names the old build.

| The finding | `--only` | What broke |
|---|---|---|
| A bit in etcd | `rot_etcd`, 4 | Acknowledged runs were "no run", could not be exported, and were listed under other ids |
| An old disk votes | `old_disk_while_a_minority_is_down`, in each of three runs | An acknowledged run was "running" or "still going", its fetch hung, an accepted job was "no run", and the two members that knew never came back. **A second hash was not seen** |
| A vault vanishes | `lose_folder`, 2 | 32 runs were acknowledged with two copies or fewer, and 50 were short for good. Three earlier faults all drew the input logs and broke nothing, so a fault's variants now take turns |
| A rotten input counts | `rot_shared_file`, 3; `rot_packs`, 4; `rot_index`, 4 | 3, 4 and 60 runs were acknowledged with two whole copies of a file, or fewer |
| `drain` forgets logs | `drain_a_log_and_lose_its_lead`, 2 | Both jobs were aborted |
| A hung disk | `hang_disk`, 1 | Jobs of a second took 61 to 121 s, and 40 runs were never copied elsewhere |
| A deaf node | `close_port`, 1 | A job stood still until the port opened |
| A partial cut leaves no lead | `split_but_for_one_node`, `--kinds nested` | Two jobs stood still until it healed, with the logs of the finding. **Only in one of six such cuts** |
| A slow disk blocks repair | `slow_disk` with emptied disks | Jobs stalled for up to 181 s. Repair of a few dozen runs took 57 s, against 2 s before, which is **just inside the limit** |
| A crawling worker | | Not tried: no job is long enough |

`rot_input_log`, `cut_some_links_for_good`, `never_return`, `replace_node` and `drain_and_empty_disk` broke nothing there. The default mix, with 107 faults and four clients, broke ten claims, among them
one answer, the three copies, repair and the lasting faults. Its audit was stopped early, since replays hung.

**What it found in the fixes**, on a host at a load of 40 to 160, with three to six clients:

| Commit | Faults | |
|---|---|---|
| 235d75e | 26 of `corruption` | All held. Damage was mended within 10 s |
| ffcce35 | 129, with no damage to a running vault | No answer was wrong or lost. But after `cluster recover` the nodes took up to 59 s to put back 2,600 runs, and five restores said "cannot tell" meanwhile |
| c47188f | The default mix, seed 2: 325, and 4,186 jobs | **Rule 19 broke**: a run was restored from the bin as the cluster split, and `wait` then said that there was no such run. By the code, the side without etcd believed the holders' old word. Nothing else broke, but putting back 7,000 runs was still going on 93 s after every node was ready |

The five restores failed the check as it was first written, which took the cluster for sound once every node was ready. Rule 19 allows that answer, so the
check now gives a recovery 90 s more, and in exchange demands that `ls` then works. That is a loosening after a failure, made by the checker's author.

**It is no quicker.** The aim was 300 faults in 20 minutes. With the 25 that come on top they took 34, and the audit 4 more. In the first half the two places were busy for 93% of the
time, mostly with the holds of the clean faults, which were not to be shortened. The last minutes went on faults that had waited for a disk.

## Two long runs at 0e5e4f8

A developer ran each once, on 8 cores, with 325 faults. Seed 202 held, for 4,220 jobs. Seed 200, with 4,600 jobs, broke in two ways. No answer differed and nothing was lost.

**A restored run was denied.** It went into the bin at 134 s. After a `cluster recover` it was put back as recorded, and waited for a lead with thousands of others. `bin restore` succeeded at
2,577 s, and `wait` at once said "no run". For a recorded run, the node took the word of a holder from the earlier era over etcd's, and that holder still had it in the bin. A lead settled it 29 s
later, and the audit fetched it. We first suspected a repeated `rm`, or a restore lost with two disks, but it was never removed or restored again. This is seed 315's bug, which
[ce15ca0](putting-back.md#the-bin) had mended meanwhile: `ARunThatComesOutOfTheBinJustAfterItIsPutBackIsNotDenied` fails at 0e5e4f8 with "it was denied", and passes now.

**Jobs took 38 s beside a disk whose syncs hung.** The node's first word of it was "its disk takes 31 s or more to sync". A wait is excused by the node's own traffic, at 50 MB/s and for up to 30 s,
and reads counted. The checker scrubs at 64 MiB/s, so once a vault was large enough to be scrubbed without a pause, its node always had the whole excuse. Short runs have small vaults, and never showed it.
Neither 6d3c302 nor 575e266 covered this. Now reads excuse at most 1 s: writes pile up in memory for one sync to wait for, but each reader waits for its own read.

| Four nodes, a vault of 807 MB scrubbed at 64 MiB/s; once each, on a loaded host | Called slow after | Failed after |
|---|---|---|
| With 575e266 | 32.0 s | 35.4 s |
| Reads excuse 1 s | 4.1 s | 7.2 s |

Two options were not built. Leaving out only the scrubber's reads would let a node that serves a large input hide a hung sync just as well. Leaving out all reads would blame that node for waits of 50 ms.
A node that has just *written* 1.5 GB is still excused for 30 s.

**One `ls` took 69 s**, and began 7 s before that disk hung. An earlier `recover` had left over a thousand runs recorded, and `ls` asks the holders of each recorded run in turn, the hung node among them.
That is our reading of the code and the logs, which do not say which node served it; we did not reproduce it. Since ce15ca0 runs go back settled, so only jobs that are just ending are asked about. They are still asked one at a time.

## Fault tests that were changed

**After they failed.** Each was checked by someone who had not changed it.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Time for repair (e3b582c) | Yes. n5 and n1 lost their disks at 606 s, and both then logged that they could not fetch 31 runs. n3 was mute from 607 to 632 s, was killed at 633 s, and had 200 bits flipped from 635 s. Four of the 31 were lost | Not at first. A wrong clock, a full disk and the wait itself counted as outages, and the fault aimed at an acknowledgement could wait until its moment had passed. Tightened in de12eb4 |
| A severe fault from outside names its nodes (0effb04) | Yes. It blamed a power cut for two destroyed machines that had not been replaced yet | Yes. Those two are held to 90 s by their own fault, and more jobs count towards the 99% |
| The clock shim (099adee) | Yes. Under libfaketime a monotonic timerfd that is due is refused at +60 s, and never fires at -86,400 s | Not at first. It left `time` and `gettimeofday` unmoved, and so OpenSSL's clock. Mended in de12eb4 |
| `ADatabaseWithAFlippedBitIsGivenUp` waits for a commit | Probably: etcd would write an uncommitted value again from its log. The old one was never committed, so this was not repeated | It flips every copy of the value, and demands that this member alone gives up. In three runs the comparison of contents is what caught it |
| Two transport tests count sockets | Yes. Counting all descriptors fails, since two more event loops open three each after the first count | For connections, yes. It would miss a leak of another kind of descriptor |
| `ANewLeadRedoesNoChildThatHadFinished` (30aa321) | It described the old behaviour | Stricter: two tasks run again in place of four, with the same seed and fault |
| The random-fault tests moved onto shared code (ae0dec7) | No | Yes: the same seeds, faults, times and limits. A failed fetch now fails the task too |
| The overload tests' set-up (cf566bf, d60fe94) | Yes: a request was out of date, and a chroot cannot make a user namespace | Yes |
| Memory tests, when `--memory` became a bound (00290a5) | They allowed more than the budget | Mostly stricter. But ten times capacity lost its 80 waiting clients, and peaked at about eight times; and two tests no longer saw a spike between samples. Restored in f9e5dfd. At 64 MiB, the least allowed, small programs spill less than at 16 |
| A result waits for its third copy; a job is taken only with three (faa26d0) | They described the old rule, by which a job was accepted with two copies | Yes |
| A node is lost after many rounds: four nodes, not three (04ee4d3) | Yes: two survivors can neither log nor acknowledge | Yes. It also passes on three, if the victim is restarted |
| gdb may answer an interrupted `next` with "Quit" (baa1703) | Not confirmed: that did not recur in 100 tries | Looser, for `next` only. The task must still have stopped, since a variable is read |

**From 89020a5 to 29350b8**, all changes to fault tests were read by someone who made none of them. No limit, timing or seed was loosened, and the
default check draws what it drew. Three changed what is run:

| Change | Verdict |
|---|---|
| The simulator's large program is 128 KiB, not 64, so that an emptied holder declines it (5bf6ce8) | It hides no failure: at 915d40d, every test of whole nodes also passes with the old size |
| The planted bug of the unsaved log entry has a new fault, and 80 of them (b885d29, 915d40d) | Tuned until the bug was caught. That shows that the checker can see it, but not that the default mix would |
| `bench/stall/repair.py` has more runs, of up to 4 MB (7e8eb69) | Harder. Its clock now starts after the two nodes are destroyed, not before |
