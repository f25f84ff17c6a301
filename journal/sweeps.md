# What 350,000 seeds of unclean faults found

**The problem.** The aim is a million seeds with no failure, and six of the last 20,000 had failed. We swept on 32 cores, read the trace of each kind of failure, and swept
again. [simulator.md](simulator.md) lists the sweeps. Any change of code reshuffles the seeds, so a seed names a bug only at its commit. A commit marked ~ is the nearest to a tree that was
rebased before it landed, so those seeds do not repeat.

## A second answer after a purge

Three seeds (4022475 at 0e5e4f8; 5513929 and 5770568 at eaa7082). A lead was replaced, and its own result stayed on some node as a proposal. The run was acknowledged with
the next lead's result, and purged. Then etcd forgot the purge. The proposal was all that was left, so it was adopted, and a client was told it.

| Option | Verdict, by argument |
|---|---|
| Allow it: rule 19 ends with the removal | The gate says never a different answer |
| Have the loser withdraw its proposal | Its holder may be down, or come back with an old disk |
| Adopt no proposal | One may be all that is left of an acknowledged run |
| Every holder keeps every tombstone | A file for each run, for ever |
| **Holders keep the tombstone of a run that had several leads** | Chosen. Only such a run can have a loser. It survives two losses, like the run |

It is put back as it was, so a holder that knows that the run has come back since still outranks it. Nothing deletes these files. On a full disk the copy stays until one can be written.

## Other answers and copies at risk

| Seed, commit | Bug | Fix |
|---|---|---|
| 6754374, ~99d7e0b | A node died between writing a pack and syncing it. Its vault was salvaged, the pack got rows, and a run was acknowledged onto bytes that a power cut would lose | Salvage syncs a pack that no row names |
| 8005904, ~7d7c8ec | A node that had not heard of the new era took a mere proposal for a chosen result, and settled it. etcd then gave the run up | A proposal is in doubt to every node. A holder that knows the new era lets nobody settle a run of the old one |
| 5262754, eaa7082 | A run was listed as running, since its holders had just let go of it after a purge | etcd is read again. No scenario |
| 9509736 and 9514700, 1c325e5 | An acknowledged run was listed as running, since the two holders that had heard were emptied | A holder's word counts only if it has not restarted, as far as the roster shows. A scenario covers only the first |
| 5767314, eaa7082 | Two members started etcd over apart. An earlier clock had been ahead, so both added 1 to the same number, and two histories lived on side by side | The step is the clock's microseconds |
| 8006504, ~7d7c8ec | Likewise a clock that was behind numbered two eras alike, so an accepted run was not put back | The step is random, up to 4,096. So it is rarer, not impossible |
| 3015915, 624157c | A forgotten era had a higher number than the present one, and its versions outranked all others | A vault that shows one opens an era above it |
| 5256766, eaa7082 | A member with an old configuration evicted one that had just been seated, and the next step cost the quorum | A learner's URL carries its generation, and nobody evicts a later one |

## Stalls

| Bug | Fix |
|---|---|
| A member of etcd whose disk failed drew a new life as fast as the disk could fail, and all reported on each: 595,745 messages in 20 s, against 1,076 | It tries once a second: 2,876 |
| The greedy cover of the bad links was more than the cluster could spare, so nobody was blamed | A search for up to eight nodes, in which those that are leaving are free |
| A file's holders were all across a cut | It is read through a node that reaches both sides |
| A cut-off lead aborted a job because it could not read the log from live nodes | It hands the run over |
| A replaced lead that heard nothing went on handing out copies, or answering a worker | It reads etcd before it tries again; a worker tells it |
| A lead stuck on its disk never ended a run that a client had had settled. And such a client waited for ever on that node | Whoever hears ends it; only the lead reads its own vault |
| A node cut off from etcd placed a file on a hung node, and could hear no verdict | It places none |
| A worker was distrusted by those that needed its blob, and trusted by its task's owner | The fetch asks it too |
| A file that was lost everywhere held up a drain for ever | Others take the draining nodes' places, unproved |
| A cut-off leader of etcd reached only draining members | It hands over through them |
| `recover` chose a member that had just started on a slow disk | A sync of 250 ms counts as slow there |
| Members lost power before they evicted one whose seat was dropped, and the next step cost the quorum | A member that starts to vote counts the voters. No scenario |
| All members lost power before they saved a configuration | Other nodes are asked for it too. No scenario |

The commonest failure, a run that stayed recorded once its files were lost, is in [putting-back.md](putting-back.md).

**Wrong guesses.** We put the flood's pause inside the step that failed, and nothing changed: the member cleared itself in between. We blamed a stuck lead's run on the closing
of its log, and wrote a scenario that passed without the fix. So the seed was run again with only that fix, and still failed.

**Errors of the simulator.** Its administrator judged whether to `recover` by the configuration that it knew, and not by the members' own. And its check of writes did not
know that a run now goes back as settled, or that a mere proposal may be given up.

## A removed node is one loss

An acknowledged run was aborted (10753749, at ~e02d8e7). etcd had it as recorded. Its client had the answer from a holder, which was then removed before a census heard it.
That counted as three disks lost, so the run was given up, though a holder had all its files. Rule 19 allows "cannot tell", but only two nodes were lost, so the system was wrong.

| Option | Verdict, by argument |
|---|---|
| Adopt whatever etcd itself had recorded | Mends this seed. But if etcd is emptied too, only proposals are left, and that is still two losses |
| A holder answers only once all three know that the result is chosen | One more synced round for every job |
| **A node that is removed unheard is one loss** | Chosen. A result is adopted unless three nodes are known to be lost. An unknown id still gives 4 after one such removal |

The census now lists the lost nodes. It used to count them, and could count one twice: as emptied in one era, and as removed in the next.

The price: with one holder removed, two old disks and an etcd that forgot, a replaced lead's proposal may be adopted. Two emptied disks and one old one could do that already.
That proposal was computed from the same input log as the winner, unless all three copies of the log were cut short as well. So only its statistics should differ.

## Taking turns

After a restart, only a minority of the members whose logs lag may run ([forgetting.md](forgetting.md)). In two seeds of 1c325e5 they were the wrong ones, and etcd had no quorum for good. In 9505646
the one that was kept out was the only one to see both sides of a split. In 9009491 one that ran had been evicted.

| Option | Verdict, by argument |
|---|---|
| The administrator gives `recover` | It aborts every job, for no need |
| Clear a member whose log is no less than those of a quorum that runs | Unsafe. A running member whose log has rotted reports too little, so two bad disks could hide a commit |
| **One that lags and finds no quorum for 10 s stops, and all report again** | Chosen. To the rule it is a restart, so the proof stands. The order is now random, and those cut off from a longer log come last |

9009491 began with another bug. A member went on saying that it voted while it waited for a slow disk, so a seat was dropped that could not be spared. Our first fix covered only the write
that follows the loss of a quorum, and seed 32 of its scenario failed. Now a vote that has not been checked for 4 s does not count.

## A log on three hung disks

A job was aborted since all three replicas of its input log hung for 60 s (11002089, at 47b50d9). One came back after 86 s. A new lead now waits for 4 minutes while a replica's node still answers.

## The first try at a million

After over 100,000 clean seeds, at three commits, we swept d0088e6 on 28 machines. Of 1,000,300 seeds, 26 failed. The 12 in this table are mended, and the rest are [open](#open). Seed 24750156 is from a small sweep beside it.

| Seed | Bug | Fix |
|---|---|---|
| 20680407 | **An acknowledged result was lost with two disks.** A holder that sought proof made the lead's write, though the third holder never had the files. The other two were told at once that the run was settled, and told a client | That write counts no copy. Settling first secures, as recorded, any list of holders that is not proved. With no fault it is still one round |
| 20858860, 20868582, 20446205 | A holder was replaced during settling. The others were told that the run was settled, with the replacement among its holders, before that had a copy. It never got one, and they named it to a client. In 20446205 the settler was not the lead, and had an old reading of etcd. We traced each by the entries that its holders pinned | The same |
| 20329710 | **A logged value changed.** A log's first write came again, at a replica that had been emptied and restarted. Its short copy passed for a whole one | Only the incarnations that the lead chose may begin a copy. Checking that when the log is read would abort jobs whose replicas had merely lost their leases |
| 20322099, and by their outlines 20799483 and 20623872 | A member's log vanished while it had no quorum. It ran on, so nobody was told that only `recover` would do | It stops, whether it votes or not |
| 20787764 | A draining member was evicted just as it got its vote. The administrator counted on it, and dropped a seat | One that voted or was a learner in the last 4 s is spared |
| 20802483 | A lead that had just restarted waited for a task on a hung node, which had left before that | A node that it has never seen registered is distrusted |
| 24750156 | A job stalled beside a cut-off lead that never heard that it was replaced | A busy worker tells it. We believe that an attempt waited for its log. Three scenarios failed to show that, so there is only a unit test, and the seed |
| 20222153, 20832448 | The simulator's own. If a process died between a rename and the sync of its folder, the disk forgot that the file had been synced | What is synced follows the inode. Both seeds then pass |

**A second reading** of 20329710 and 20680407 found the same causes. In the first, the repeated write reached n1 at 6.248 s, and the new lead adopted its 18 appends, though 20 were safe.
That seed takes another course once the message has grown, so its passing shows nothing; the scenario does. The second keeps its course up to the moment of the bug, and then passes.
Its scenario restarts the lead, so it passed even when the holder's write still counted copies. A second one restarts no node, and fails then.

**Our own mistake.** Early in that sweep we deleted its scratch folders by accident. That made 117 seeds fail and cut six batches short. Some may also have passed falsely. So the 900 seeds around that moment, on each machine, were run again with the same program, and only those results count.

## Open

These are the rest of that million, all of d0088e6. [The list of bugs](bugs/README.md) has the status of each page.

| Seeds | What | Now |
|---|---|---|
| 20057607, 20425930 | A job never finished | Mended: [K44](bugs/K44-jobs-that-never-finished.md), which also explains 20461189 and 20571275 |
| 20142533 | etcd lost its quorum as a seat was dropped | **Open**: [K45](bugs/K45-seat-dropped-beside-a-late-member.md) |
| 20746171 | The simulator's audit skips runs whose client heard no answer, and so allowed a third loss too early | The simulator's. Its audit now counts those runs' copies too |
| 20024243, 20606733, 20642639, 20422260 | A proposal that a holder had written for its lead was given up; or a client was told of it when its files were lost | No acknowledged run was lost in the first three, and the last is mended: [K11](bugs/K11-results-given-up.md). The abort is **open**: [NX7](bugs/NX7-proposal-on-one-disk.md) |
| 20168815 | Repair rewrote an entry for ever | Mended: [K46](bugs/K46-repair-rewrites-for-ever.md) |
| 20201259, 20868422, 20838926 | Two old disks of three gave a second answer, and one undid `recover` | Mended by [four rules](stale-state.md) |

## After the fixes for 04c87ab's bugs

Two seeds failed with "it was written with too few copies". Both are [NNB4](bugs/NNB4-holder-calls-a-run-unacknowledged.md), which 270ad27 fixes. Each was run again on the code that failed, under a debugger that printed the lists
of holders which each repair sent.

| Seed | What a repair had a holder keep | Then |
|---|---|---|
| `unclean` 61001261, on a tree from before 31c384f | n4 was to leave three parts, and listed two holders for each | A site's etcd was restored, and n4 put the settled run back with those lists |
| `further` 5992, on a tree from shortly before 4f1490d | n3 was to leave one part, and listed only n5 and n1 for it | A site's etcd was emptied, and n3 put the open run back with that list |

Then we swept fresh seeds, on a shared host at a load of 60 to 210. Most sweeps were stopped for a later commit, and only whole batches are counted.

| Commit | `unclean`: first seed | Run | `further`: first seed | Run | Failed |
|---|---|---|---|---|---|
| 31c384f | 70,000,000 | 2,000 | 71,000,000 | 1,000 | 0 |
| 5c6837c | 70,100,000 | 2,400 | 71,100,000 | 1,850 | 0 |
| 270ad27 | 70,200,000 | 1,175 | 71,200,000 | 775 | 0 |
| 270ad27, only `catastrophe` | 72,000,000 | 600 | | | 0 |
| 270ad27, only `etcd-rewound,etcd-restored,bin` | | | 72,100,000 | 600 | 0 |
| 270ad27, only `old-minority,interrupted-change,vanish` | | | 72,200,000 | 600 | 0 |
| 3a7d0f0 | 70,300,000 | 600 | 71,300,000 | 350 | 0 |
| a4e550c | 70,400,000 | 600 | 71,400,000 | 400 | 0 |
| f690c34 | 70,500,000 | 1,100 | 71,500,000 | 650 | 0 |

That is 14,700 seeds over six commits, and far from 100,000 at one. The first two commits still had NNB4, and 7,250 seeds did not show it. So a bug as rare as that may well be left.

## From 80,000,000

These ran at the lowest priority on a shared host, at 3 to 22 seeds a second, and moved to each new commit.

| Commit | Sweep | First seed | Run | Failed |
|---|---|---|---|---|
| e3333e2 | `unclean` | 80,000,000 | 4,800 | 1 |
| cd33d1c | `unclean` | 80,004,800 | 4,800 | 0 |
| d6ab355 | `unclean` | 80,009,600 | 2,400 | 0 |
| c25de5c | `unclean` | 80,012,000 | 2,400 | 1 |
| 5353b96 | `unclean` | 80,014,400 | 2,400 | 0 |
| d4bb736 | `unclean` | 80,016,800 | 2,400 | 0 |
| a28ddd2 | `unclean` | 80,019,200 | 2,400 | 0 |
| a5ba88e | `unclean` | 80,021,600 | 2,400 | 0 |
| 0e7d689 | `unclean` | 80,024,000 | 2,400 | 0 |
| 919c352 | `unclean` | 80,026,400 | 2,400 | 0 |
| ae76c6c | `unclean` | 80,028,800 | 2,400 | 0 |
| ca1520f | `unclean` | 80,031,200 | 2,400 | 0 |
| 838bb2c | `unclean` | 80,033,600 | 4,800 | 1 |
| d717f7b | `unclean` | 80,038,400 | 2,400 | 0 |
| 1948869 | `unclean` | 80,040,800 | 800 | 0 |
| cc4d55e | `unclean` | 80,041,600 | 1,600 | 0 |
| 3f24ead | `unclean` | 80,043,200 | 800 | 0 |
| 79539b3 | `unclean` | 80,044,000 | 12,800 | 0 |
| 362faa2 | `unclean` | 80,056,800 | 1,600 | 0 |
| ae76c6c | `further` | 81,000,000 | 2,400 | 0 |
| 79539b3 | `further` | 81,100,000 | 800 | 0 |
| 5353b96 | `further`, only `old-configuration` | 82,000,000 | 1,000 | 0 |
| 6c9be4b | `large` | 83,000,000 | 1,000 | 0 |
| ca1520f | `nodes` | 84,000,000 | 4,000 | 0 |
| 79539b3 | `unclean`, only `smear` | 85,000,000 | 600 | 0 |

That is 58,400 seeds of `unclean`, so the 100,000 are not done. The last 22,400 had no failure, and 1,600 of them were at 362faa2. Each failure was traced at its own commit.

| Seed, commit | What | Now |
|---|---|---|
| 80003927, e3333e2 | After `recover`, the census waited for ever across a split | Mended: [NNT2](bugs/NNT2-census-waits-across-a-split.md) |
| 80013520, c25de5c | A copy replaced a tombstone that had one wrong bit | Mended: [NNT3](bugs/NNT3-a-copy-replaces-a-damaged-tombstone.md) |
| 80035032, 838bb2c | "A second answer". All three holders were emptied, and a replaced lead's proposal was adopted | That is [K8](bugs/K8-replaced-leads-proposal.md). The check now compares the two leads' bytes in that case. The seed keeps its course, and they are equal |
| A draft of `old-configuration`, on e3333e2 | **A purged run was computed again, and had a second answer** | Mended: [NNT1](bugs/NNT1-a-purged-run-is-computed-again.md). Its 11 other failures were all on three nodes, where the draft left no administrator. That draft was not kept. At 1b4c857 we let the fault run on three nodes, with the administrator, and 400 seeds passed |
| 91000029, a tree on e3333e2 | A job waited for a replica of its log that was up, but cut off for good | The check allowed that wait only for a node that was down. See [K55](bugs/K55-log-on-restarted-replicas.md) |

## From 110,000,000

Beside the changes that led to 18878b0, on four trees, 1,200 seeds of `unclean` and 600 of `further` ran to their ends. None failed.

## After the fixes to repair, settings and room

| Commit | Sweep | First seed | Seeds | Failed |
|---|---|---|---|---|
| a5621d9 | `unclean` | 100,100,000 | 9,000 | 2 |
| a5621d9 | `unclean`, only `closed-port` | 100,200,000 | 400 | 0 |
| dbc2229 | `unclean` | 100,300,000 | The first 8,600 of 20,000 | 0 |

Seeds 100101507 and 100101715 both said that a job never finished. In each, all nodes had lost power, and a replica of the job's log then had its port closed for good. The job waited and said so, as
[K55](bugs/K55-log-on-restarted-replicas.md) has it, but the check asked the lead once, through a node whose port was closed too. With [that mended](changed-tests.md), both pass at a5621d9.

At dbc2229 the simulator caught the first seven of the planted bugs. The rest were not run.
