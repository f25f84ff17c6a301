# The checker's runs and the simulator's sweeps

[docs/promises.md](../docs/promises.md) describes both, and [docs/promise-list.md](../docs/promise-list.md) has the latest verdicts.

## Release 0.5.0

Each was run once at 0686e670, by someone who wrote none of the system, with `--faults 60 --jobs 200 --clients 4`. They ran side by side, and beside the recorder, on 32 cores at a load of up to about 80.

| Seed | Faults | Jobs | Outcome |
|---|---|---|---|
| 15101 | 65 | 865 | All held, and every job finished. The slowest repair was seen whole after 28 s |
| 15102 | 65 | 540 | All held. The 530 accepted jobs finished; the other ten met more than two nodes down. The slowest repair took 11 s |

At b4f9adcc and 0686e670 every planted patch applied. With `--no-checker`, the simulator caught 22 of 25, at these seeds: `acknowledge_at_two_copies` 0, `acknowledge_onto_a_broken_index` 10, `believe_a_damaged_entry` 112, `believe_a_rewound_etcd` 6, `count_a_copy_unread` 1087, `count_a_newcomer_without_a_copy` 2, `drain_without_the_logs` 114, `ignore_the_epoch` 10, `ignore_the_verdicts` 6, `leave_out_the_packs` 0, `list_without_a_damaged_entry` 8, `merge_in_arrival_order` 0, `merge_twice` 0, `never_scrub` 149, `probe_without_dialling` 4, `skip_a_sync` 2, `skip_the_logs_sync` 12, `use_an_unsaved_log_entry` 26, `vote_with_an_old_disk` 5, `vouch_by_an_old_configuration` 8, `wait_for_a_missing_checkpoint` 4, `write_beyond_a_failed_sync` 25.
It missed, in 2,000 seeds: `fold_twice`, `resume_without_a_block`.
Stopped for lack of time, uncaught after some minutes: `never_ask_for_a_missed_change`.
It cannot catch `fold_twice` or `resume_without_a_block`, since its tasks have no memory.

## Seed 9301, and repair

Each was run once, on 32 cores that were doing other work. [Four shorter runs](repair.md#restarts-drowned-the-losses) lie between the second and the third.

| Commit | Seed | Load | Faults | Jobs | Outcome |
|---|---|---|---|---|---|
| 17e3f3b | 9301 | 40 to 130 | 325 | 7,671 | **Broken**: repair passed its time 32 times, and an acknowledged run was lost ([NOA1](bugs/NOA1-repair-falls-behind.md)) |
| 17e3f3b | 9301 | 160 to 270 | Stopped after 192 | About 1,800 | **Broken**: four runs were short after 60 s. Then a `drain` of two nodes took over 240 s, which ended the check |
| b7f11fd, with NOA1's fix | 9301 | 80 to 180 | 325 | 3,823 | All held, for 6,534 runs. That `drain` took 28 s. All copies were seen again after 7 s in the median, but once only after **58 s of the 60 allowed**, when two old disks, a closed port and a pause overlapped |
| 7784067 | 9302, with 4,376 runs stored first and four clients | 40 to 80 | 92 | 603 | The slowest repair was seen whole after 28 s. The stored runs had the new jobs' names, which broke "one run for a job"; with them left out of the last listing, all held. Their copies were counted, but they were not fetched |
| 9fc130e | 9401 | 110 to 255 | The first 200 | | **Broken**: repair passed its time twice, for 2 runs. NOA1 is open for this. The rest had not ended when this was written |
| 9fc130e | 9402, beside the last | 110 to 255 | The first 200 | | **Broken**: repair passed its time six times, for up to 47 runs. Likewise |

No run with the fix had as many jobs as the one that lost a run.

## Long jobs, with faults aimed at them

The family `remaking` was added later. These runs had `--faults 1 --memory 128M --nodes 5 --clients 1 --jobs 10`, on 32 cores at a load of about 100.

| Commit | `--only` | Jobs | Outcome |
|---|---|---|---|
| 04c87ab | `remaking` | 75 | **Broken**: the job of `cut_off_lead_as_it_overwrites` hung, as in [H1](bugs/H1-replaced-lead-retires.md). The spill file's node was taken by that fault, so no bit flipped |
| 04c87ab | The other three | 83 | **Broken**: the job of `rot_spill_file` hung, as in [H5](bugs/H5-damaged-spill-file.md) |
| With the fixes up to K44's | `remaking` | 33 | All held. Each of the four faults found its moment; the slowest job took 79 s |

The two faults that are aimed at H2 and H3 caught nothing at 04c87ab. None is aimed at H4, which needs another job that never ends.

**A separate attack**, whose scripts are not kept here, ran 192 jobs of 10 s or more on five or six nodes of 128 to 256 MiB, most at cb8a028. They mixed nested rounds, second tries, bulky text, clock readings and tables of up to 160 MiB.
It had 444 faults, on one or two nodes at a time and half of them on the lead: kills, pauses, cuts, killed sandboxes and damaged spill files. No job hung, stood still or was aborted, but for seven that were cancelled, each within 3 s.
184 were compared with a run on one node, and all had its answer. It found [NNA1](bugs/NNA1-export-loses-its-trail.md).

## Runs

**The promises do not all hold yet.** Each of these was run once, on a machine of 8 cores; the long ones overloaded it, at a load of about 50. No job's answer differed in any.

| Commit | Seed | Faults | Jobs | Outcome |
|---|---|---|---|---|
| 2e3c2e2 | 15562 | 87 | 2,142 | **Broken**: "No hang, no crash" twice, and "Three copies are on disk" five times. Every accepted job finished, and nothing was lost. See below |
| a6b1d36, with the crash below mended as in 2e3c2e2 | 48120 | 87 | 1,503 | All held; every accepted job finished |
| The same | 70345 | 87 | 1,528 | Likewise |
| caad522 | 90417 | 73, only `clean` | 816 or more | **Broken**: nodes crashed five times. See below. Stopped in its audit |
| caad522 | 61877 | Stopped after 47 of 80 | 820 | **Broken**: nodes crashed 45 times in the same place, and the cluster went down |
| caad522 | 33190 | Stopped after 6 of 50 | 282 | **Broken**: two nodes crashed there, and five jobs did not finish |
| 0ecc1c0 | 200 | 325, the default mix | 4,637 | All held. With at most two nodes down, 4,054 of 4,054 finished |
| 0ecc1c0 | 7411 | 325 | 4,222 | All held; 3,582 of 3,582 |
| 0ecc1c0 | 52903 | 325 | 4,304 | All held; 3,829 of 3,829 |
| 0ecc1c0 | 86028 | 325 | 3,900 | All held; 3,284 of 3,284 |
| 0e5e4f8 | 202 | 325, the default mix | 4,220 | All held. Run by a developer |
| 0e5e4f8 | 200 | 325 | 4,600 | **Broken**: after `recover`, `bin restore` succeeded and `wait` then said "no run"; the run was served later. Beside a hung disk one `ls` took 69 s, and jobs up to 38 s. Nothing was lost. Run by a developer. [The causes](promise-checker.md#two-long-runs-at-0e5e4f8) have been changed since, with no long run yet |
| 5e5fb82 | 304 to 307 | 42, 42, 12 and 9, with no forgetting | 1,156 | All held |
| 5e5fb82 | 314, 316, 317 | 2 recoveries; 2 old disks; a hung disk | 455 | All held |
| 5e5fb82 | 315 | 2 recoveries | 207 | **Broken** once: just after `recover`, `bin restore` succeeded and `wait` then said "no run". It was served 7 s later. Mended in ce15ca0 |
| a55414d | 203 | 325, the default mix | 4,874 | All held |
| a55414d | 200 | 325 | 3,800 | **Broken**: repair passed its time limit 8 times, and one job took 65 s beside a hung disk. Nothing was lost |
| a55414d | 202 | 325 | 3,407 or more | **Broken**: [32 acknowledged runs were lost](repair.md#runs-that-were-put-back-were-outside-repair) after `recover`. 5e5fb82 mends the cause that we read, and the seed held at 0e5e4f8 |

The runs from 0ecc1c0 on were made by someone who wrote none of the system. **0ecc1c0 is older than the present joins, placement and fetching**, so its four runs say nothing of those.

- **At 0ecc1c0 two limits of 60 s were nearly reached.** The slowest job of each run took 49 to 57 s, where the median was under 2 s; one took 52 s beside a disk whose syncs hung.
  After one loss, all runs were seen whole only by a count that began at 58 s and ended at 62 s. Of the jobs that met more than two nodes down, 19 got no answer, all with exit code 4.
- **At caad522 one job crashed every node that led it**, in 48 epochs. `Workspace::Apply` sealed a section twice, if a patch had more parts for it once it was full. It needs no fault:
  `tine run --seed 151380243440682 workload -- straggler` crashed alone. Nothing stops such a job from taking each node in turn. 2e3c2e2 mends the crash. Seeds 61877 and 33190 have no audit, since
  their clusters stayed down: the checker gave up on the first, and we stopped the second. Their records show `n3 ended by itself` (exit code -11) at 28 s in the first, and `n3 was not ready after fault 8` in the second.
- **At 2e3c2e2 one slow member of etcd kept another from rejoining**: `n4 was not ready after fault 3, destroy_two_replicas_once_acknowledged`. Its etcd ended 27 times with `error validating peerURLs`,
  having been given a stale list of members, while each of n0's syncs took 3 s. It voted 5 s after n0 did. It happened again while n2's syncs hung: `n1 was not ready after fault 54, old_disk`.
  Our reading is that a new etcd believes the first peer that answers. No run at 0ecc1c0 met this, and we do not know whether it is new. It was not mended at that commit.
- **In that run five new runs had a file with two copies**, as in `run fd20ef5938c3084, submitted at 478.603 s and counted by 480.891 s`. The checker had emptied n1 at 479.9 s, as it does with a node that
  is not ready, and does not count that as damage. All five were acknowledged before then and counted after. Three had their results on n1; we did not see who held the other two's files.

[Attacks by outsiders](attacks.md) found more, and that page lists what is open.

The runs below had only the `clean` faults, and counted no copies. [The journal](promise-checker.md#faults-that-are-not-clean) says what the rest catch at 1d053b8, and what they found first in the fixes.

**At 29350b8 every promise held, for 5,056 jobs under 315 faults.** Someone who wrote none of the system ran `make promises`, once,
with no arguments. It took 25 minutes on 16 cores of a busy host of 32. Of the faults, 29 took more than two nodes down, 44 damaged
disks, and all 127 that were aimed found their moment.

| Claim | Outcome |
|---|---|
| Same answer; merged once; same values; acknowledged on three nodes; nothing false | Held, for all 4,837 answers |
| Acknowledged runs are kept | Held: the 4,616 that `rm` had not removed were fetched and exported at the end. No node reported a lost file |
| Every step again | Held: 3,608 reruns and 1,180 replays |
| Jobs finish | Held: 4,620 of 4,620 that met at most two nodes down, in 0.6 s at the median and 5.3 s at the 99th percentile. Apart from those meant to last 20 s, the slowest took 12.5 s. Of the other 218, one was aborted |
| One run for a job | Held. Another 218 jobs were not accepted, all while more than two nodes were down |
| No hang, no crash | Held. No command took over 33 s |

Disks were emptied 17 times, four of them in pairs, with up to 8,000 runs stored. By the logs, the repairs that followed, of up to 1 GB, ended
2.4 to 14.6 s after the restart, and at most 6.2 s after the node was ready. That is to the first lull of 3 s, and other faults mostly overlapped.

The faults account for every warning in the logs. Two are weaknesses:

- **The aborted job** was reading a live file as etcd's quorum was frozen for 25 s. On waking, its lead said that the `tine run` "is gone", though
  that was still waiting. Promise 5 allows the abort, but the reason is untrue.
- **One node took 27 s to be ready**; the next slowest took 11. Its member of etcd had rejoined after flipped bits, and did not catch up until
  a partial cut of another member had healed.

Earlier runs, newest first, each run once on nine nodes of one busy host. In none did a job's answer differ.

| Commit | Arguments | Faults | Jobs | Outcome |
|---|---|---|---|---|
| b2ff0e6 | None | 89 | | Stopped and not judged, to make way for 29350b8 |
| 8345c48 | None | 315 | 4,983 | **Broken** once: just after a split, [`tine steps` listed nothing](promise-checker.md#an-acknowledged-run-with-no-steps) for an acknowledged run. Nothing was lost. Mended in 29350b8 |
| 8ee6ce8 | `--seed 7742 --faults 72 --jobs 100 --only destroy_two_replicas_once_acknowledged,pause,cut_one_way,cut_some_links` | 72 | 1,193 | All held. But nested forks [waited for partial cuts to heal](finding-blobs.md#a-holder-that-is-alive-and-out-of-reach), until b2ff0e6 |
| 915d40d | `--seed 7741 --faults 105 --jobs 100 --only empty_disk,destroy_two_replicas_once_acknowledged,rot_disk,old_disk,full_disk,pause,cut_one_way` | 105 | 2,637 | All held, with 61 disks damaged in 16 minutes |
| e1c936f | None, with the checker of cb9baf4; run by the author of [the new repair](repair.md#the-rate) | 315 | 4,877 | All held. 4,491 of 4,491 finished with at most two nodes down |
| a3b764a | None, with the checker of cb9baf4 | 315 | 3,662 | **Broken**: at least 3 acknowledged jobs were [lost while repair lagged](promise-checker.md#runs-that-were-lost) |
| a3b764a | `--seed 11 --faults 130` | 136 | 1,843 | All held |
| cb9baf4 | None | 315 | 4,015 | **Broken**: 44 acknowledged runs were [lost while repair lagged](promise-checker.md#runs-that-were-lost) |
| 9813edd | `--seed 12 --faults 30 --jobs 100 --clients 5 --only drain_and_empty_disk,kill_lead,pause,empty_disk,destroy_two_replicas_once_acknowledged,cut_one_way` | 30, with 13 drains | 332 | All held |
| ba0cd14 | `--seed 8 --faults 60 --jobs 100` | 63 | 740 | All held |
| 4817bb0 | None | 300 | 3,329 | All held |
| 2b969fa | None | 300 | 2,527 | **Broken**: a result file was written too early, and four runs were lost [by a flaw of the checker](promise-checker.md) |
| 7444411 | None | 292 | 2,165 | **Broken**: runs were lost while repair lagged, [and more](promise-checker.md) |

Single scenarios, each with a job held in flight or a run that is known to be on the lost nodes, are in
[test_jobs_in_flight.py](../tests/progress/test_jobs_in_flight.py), [test_cluster_losses.py](../tests/durability/test_cluster_losses.py) and
[test_life_of_a_run.py](../tests/durability/test_life_of_a_run.py).

## On separate machines

**At b2ff0e6 every promise held, for 3,367 jobs under 334 faults in 23 minutes.** So they did at 8345c48, for 3,612 jobs under the same faults. Each was
run once (`--seed 27`), by someone who wrote none of the system. The one later change, 29350b8, mends `tine steps` and `tine logs` in the client,
and was checked [on one host](#runs) only.

There were nine virtual machines (AMD EPYC, 4 cores, ext4; `--slots 2 --memory 2G`), and a tenth with ten clients, 2 ms apart through tunnels.

| Claim | b2ff0e6 | 8345c48 |
|---|---|---|
| Same answer; merged once; acknowledged on three nodes; nothing false; one run for a job | Held, for all 3,362 accepted jobs | Held, for all 3,598 |
| Acknowledged runs are kept: at the end, all that `rm` had left were fetched and exported | 3,210 | 3,436 |
| The same, reruns included, exported again with two nodes killed | 5,721 | 6,120 |
| Every step again | 2,511 reruns and 813 replays | 2,684 and 866 |
| Jobs finish, while at most two nodes are down | 3,250 of 3,250 | 3,517 of 3,517 |
| Their seconds: median, 99th percentile, most | 1.0, 10.3, 21 | 0.9, 9.6, 21 |
| No hang; no node ended by itself | Held | Held |

Every other accepted job finished too, and a job was turned away only while more than two nodes were down. A node that was still
recovering did not count as down, which makes the 99% harder to meet. For most of the time, two nodes were being broken and a third was slow:

| Faults | |
|---|---|
| 81 power cuts | For 1 to 7 s. Programs die without closing their connections, and their unsynced writes are dropped |
| 44 kills, 18 pauses | For up to 7 s; for up to 12 s |
| 47 cuts of one node | For up to 12 s: 12 from everyone, clients too; 21 in one direction; 14 from half of its peers |
| 39 slow links | 100 ms and 5% loss; 40 ms and 20 Mbit/s; or reordered, repeated and lost packets. Once on every node |
| 48 slow disks | 30 or 50 operations a second. Once, 100 on every node |
| **12 pairs of emptied disks** | Six times, two at once, and **two more 25 s after those nodes were ready**. Four of the six came in the last five minutes |
| 22 other faults of disks | 16 full, 1 empty, 3 old, 2 with 4 or 200 flipped bits |
| 3 machines destroyed | Two were members of etcd, and two went at once. Blank ones replaced them after 50 to 110 s |
| 9 clock jumps | A minute or a day, either way, etcd's included |
| 11 on more than two nodes | 7 power cuts of every node (one also emptied two disks, and one came 3 s into a recovery); 3 splits; the clients cut off |

To repeat it, [set up](../docs/operations.md) a cluster that has no runs yet, and break it yourself. On a client machine:

```
YOUR_FAULTS | make promises ARGS="--cluster DIR --seed 27"
```

The clients work until stdin ends. It gives each fault's times and nodes ([outside.py](../tests/promises/outside.py)). The checker cannot aim
these faults, and takes your word for which of them are mild. Nor can it see a node end by itself, so we wrapped each in a script that would.

Earlier, all held at cb9baf4 (4,296 jobs, 329 faults, but disks damaged at least 49 s apart). Five short runs before that, with 3,741 jobs, gave
no differing answer and lost no acknowledged run; in two, etcd was rebuilt after three of its five disks were lost. The power cuts do bite: with
[the sync of a manifest skipped](../tests/planted/skip_a_sync.patch), two cuts of every node lost 8 acknowledged runs among 144 jobs, and the checker said so.

The same program files gave [the same 287 answers](two-processors.md) on these machines and on an Intel Xeon, at b2ff0e6.

### How long repair takes

From the loss to the last repair in the nodes' logs, in those two runs. The clients were at work, and an emptied node had held 50 to 780 MB.

| Loss | Times | Seconds |
|---|---|---|
| Two disks emptied | 14 | 3 to 5 |
| The same, but a third node's disk turns slow, mostly amid other faults | 8 | **11 to 27** |
| One machine destroyed | 2 | 8 and 9, nearly all of it the lease and a grace |
| Two machines destroyed | 2 | 13 and 14 |

**At those commits one slow disk held up all of repair.** Once, repair ended only 3 s before the next two disks went; had the disk stayed slow, runs would probably
have been lost. That has [since been mended](repair.md#each-holder-at-its-own-pace), and the journal also has timings on one host. The table leaves out two pairs whose repair ran into later faults.

### How long a job stalls

A stall is the longest wait between two lines of a job that prints one every 0.2 s, four such jobs at once ([gaps.py](../bench/stall/gaps.py)). Every 20 s, one of
five machines (2 cores, 2 slots) lost power or was cut off, for 13 s. This is one run of 16 faults at 8345c48. All 85 jobs finished, and those that no fault
began in stalled for 0.6 s at most.

| The job loses | Times | Seconds | Aim | At cb9baf4, on other machines |
|---|---|---|---|---|
| A worker's power | 25 | 0.4 to 1.6; median 0.6 | Under 2: met | Up to 2.2 |
| A worker's link | 24 | 0.4 to 1.6; median 1.2 | Under 2: met | Up to 2.2 |
| Its lead's power or link | 15 | 2.5 to 7.3; median 3.3 | Under 10: met | 1.8 to 44; median 15.6 |

Between the two, spare copies came to [carry small blobs](recovery.md#catching-up), and clients to [leave a silent node sooner](silent-nodes.md#a-clients-own-node).
On one busy host ([losses.py](../bench/stall/losses.py)), pausing a worker still stalled one job of 54 for 2.2 s, for a reason that we did not trace. A job can also stall for about
its age if its root does most of the work itself, or reads bulky data that its children made on the lead: more than 4 kB for each millisecond of their work.

Trivial jobs, submitted while each of eight nodes in turn was paused for 10 s, took 0.23 s on average, 1.9 s at the 99th
percentile and 2.9 s at most ([waits.py](../bench/stall/waits.py); 6f6c2d4, one busy host, once).

## Sweeps of the simulator

| Recorded sweep | Seeds | Commit | Time, on a busy host | Outcome |
|---|---|---|---|---|
| Whole nodes, unclean faults | 1,000,300 from 20,000,000 | d0088e6 | 35 minutes, on 28 machines | **26 failed**, and [14 are open](sweeps.md#open). **With three nodes, two old disks can give a second answer** |
| Whole nodes, unclean faults | 3,000,000 to 3,019,999 | 624157c | 460 s, on four machines | **Six failed**; in one [a copy that counted was gone](recover.md) |
| Whole nodes, unclean faults | Four ranges of 5,000 | 442b7b6 | 512 s, on four machines | **57 failed**; see [the journal](recover.md) |
| Whole nodes, clean faults | 0 to 99,999 | 29350b8 | 378 s | **All passed** |
| Schedulers alone | 0 to 29,999 | 29350b8 | 47 s | All passed |
| The input log; acknowledgement | 0 to 99,999 each | ce71267 | Under a minute | All passed |

## Jobs of many rounds

With `--kinds rounds --memory 128M --nodes 5 --clients 4 --jobs 6 --faults 100 --only kill,kill_lead,pause_lead,cut_off_lead`, 04c87ab
needlessly aborted 4 jobs of 21, and 5 reruns. Once [remakes were limited](bugs/H9-job-that-fits-is-aborted.md), every promise held for 14 jobs of 14.

## Planted bugs, up to 0.4.0

`make planted-bugs` applies each patch in [tests/planted](../tests/planted) to a scratch copy of HEAD, and runs up to 2,000
seeds of whole nodes, and then the checker with the faults that the patch names. At cb9baf4, one or both caught each:

| Bug | Simulator | Checker |
|---|---|---|
| Merge twice | Seed 0: not the serial answer | Caught: not the one-node answer |
| Fold a sum twice | Missed: its tasks have no memory | Caught: wrong values |
| Merge in arrival order | Seed 1: not the serial answer | Caught: not the one-node answer |
| Acknowledge at two copies | Seed 0: two copies | Caught: an acknowledged run was lost |
| Skip the sync of a manifest | Seed 6: an acknowledged run was lost | Missed |
| Skip the sync of the input log | Seed 33: a used value changed | Missed |
| Ignore the epoch | Seed 156: a replaced lead wrote to etcd | Caught: not the one-node answer |
| Use a log entry before it is saved | Seed 0: a used value changed | Missed then; caught at 915d40d: a run does not replay |
| Wait for a missing checkpoint (at f176d51) | Seed 1: a job never finished | Caught: a job hung |
| Resume without a block (at f176d51) | Not run: its tasks have no memory | Caught: two attempts disagree |

These bring back what outside tests found. The simulator was given the unclean faults that each patch names; the checker has not been run on them.

| Bug | Simulator |
|---|---|
| Believe an entry of etcd whose checksum is wrong; leave a damaged one out of the list | Seed 43, both: a list lacks an acknowledged run |
| Let a restarted member of etcd vote at once | Seed 1: a node keeps a copy that no entry names |
| Acknowledge onto an index that a restart could not recover | Once caught at seed 102, but now missed in 2,400 seeds. A unit test of the vault catches it |
| Count a copy for a new run without reading it | Seed 291: likewise |
| Never look at a copy again | Seed 236: a damaged copy counts |
| Ignore the verdicts on health; probe without dialling | Seed 4, both: a job never ends |
| Call a node drained while it has an input log | Seed 1: a job is aborted needlessly |
| Acknowledge a run whose entry does not name its packs (planted, not found) | 5 seeds of 12, with clean faults: a saved file is lost |
| Add to a log that a failed sync has left a hole in (L13) | 8 seeds of 150: acknowledged with a copy that is not there |
| Believe a site's etcd that was restored under the same id (L5) | 40 of 150: an acknowledged run is denied |
| Count the newcomers of a growing run (NX5) | 2 of 150: a holder calls it acknowledged |
| Let a node with an old configuration vouch (L2) | 17 of 100: an acknowledged run is denied, or has a second answer |
| Never ask for a missed change, and count every vacant seat as given up | 2 of about 300: a job never ends. The first alone was missed in 150 |

At 838bb2c all 22 patches applied, and the simulator caught 20 within 2,000 seeds. It cannot catch a sum that is folded twice, which the checker did at 63fe555. It missed the index that a restart could not recover,
since one wrong byte there is now put right. With `smear` it catches that in 14 seeds of 300, and the copy that is counted unread in 2.

Checkpoints have [planted bugs of their own](../tests/planted/checkpoints), which `try_each.py` there gives to their unit tests, their fuzzer, and
[programs whose tasks keep moving](../tests/semantics/test_checkpoints.py). One or more of those [catches each](checkpoints.md#tests).
So has [preemption](../tests/planted/preemption); `try_each.sh` there gives them to the schedulers' simulator, which [catches each](preemption.md#tests).

On one host the checker cannot catch a skipped sync: a killed process loses nothing that it wrote, so that takes a power
cut. The last bug needs a kill in the moment before an entry is saved, and 210 plain kills of a lead missed it, 60 of them with only logged jobs.
So its run now first cuts the lead off from most nodes, which makes that moment half a second long. That caught it in both tries, of 30 and 80 faults; without the bug, 30 such faults broke nothing.

## Seeds 9401 and 9402, again

At 6f656d6b, with the default flags, on 32 cores that other work kept at a load of 60 to 280. That is not the steady starvation of `test_starved_host.py`, and neither run had the 7,671 jobs of the one that lost a run.

| Seed | Faults | Jobs | Verdict |
|---|---|---|---|
| 9401 | 325 | 1,951 | Two checks failed. A member of etcd never voted again after its disk had hung: [H191](bugs/H191-a-member-never-votes-after-a-hung-disk.md). And an aborted run had its unjoined children's text, as it should: [the checker was wrong](changed-tests.md#release-060) |
| 9402 | 325 | 2,820 | All held |

Of 6,000 unclean seeds from 5100000, at that commit, four failed: 5101163, 5101407, 5104489 and 5105933. In each a node does not let go of a spare copy, which is NSI1's symptom.

## At b6a6a58f

On 32 cores that other work kept at a load of about 200. A few fixes to aborts came later.

**Seed 9501 did not finish.** At fault 310 of 325, a `drain` had not ended after the checker's 240 s. It had gone from 2,303 runs to copy down to 1,080, so it was slow and not stuck.
The checker then stopped before its last audit, so nothing was fetched or replayed at the end, and 27 staged jobs had no answer to be compared with. In the rest of that record, of 2,010 jobs, no answer was wrong and no other check failed.

Of the first 4,102 unclean seeds from 6100000, seven failed. In four a node does not let go of a spare copy, which is NSI1's symptom: 6100116, 6100614, 6101288 and 6104051.
In 6100450, 6100507 and 6102469 "a job was aborted needlessly"; the first two fail at 25f2df84 too. In each trace etcd is restored more than once, and the job is given up as its submission ends, with the advice to submit it again.
In two it was submitted after a restore that no node had yet noticed. [A restore aborts the jobs in flight](bugs/B179-jobs-are-aborted-when-etcd-goes-back.md), but the judge, since e68ab6b3, looks at the era only once the submission has returned.
So the judge may be wrong here. It was left as it is, and 6100450 is not explained.

That sweep was stopped after 9,550 seeds, of which 16 had failed: six as NSI1, nine with such an abort, and one as [H221](bugs/H221-jobs-never-end-after-two-restores.md).

**Seed 9502** ran to its end, with 325 faults and 3,035 jobs. All held.

Of the 25 planted bugs, the simulator caught the 16 that there was time for. The checker was not run on them.
Under the address sanitizer 41 of the 42 test programs passed, and one was stopped unfinished. Each of the ten fuzzers ran for a minute, and found nothing. The thread sanitizer was not run.

## Commands, steps, transient nodes and the tools of a night

A checker who wrote none of Tine added P140 to P157, and gave [the outside recorder](../tests/outside_check/README.md) suites whose answers come from running each test on Linux. It was chosen over `tests/promises`
because it already had lists, checkpoints and power cuts. The host had 32 cores and a load of 50 to 190. Each run was made once.

| Seed | Commit | Nodes | `--faults`, and the load | Faults; commands; runs and suites | Verdict |
|---|---|---|---|---|---|
| 9701 | 0830c409 | 5 | `brief,leads,disks,lists`; `--lists --medley --nights` | 18; 1,463; 93 | **P10, P35 and P37 failed**, and the judge was wrong: see below. Judged again, all held |
| 9702 | d1afd84c | 5, and 3 transient | `suites,transients`; `--suites 2` | 11; 2,020; 74 and 76 | All held but P152, since that commit could not yet read a running test |
| 9703 | d1afd84c | 12 | `seven,seats,queue`; `--suites 1` | 31; 2,444; 117 and 83 | Likewise. Two seats moved, and all 72 queued lists ended |
| 9704 | edb9f238 | 6, with real disks | `suites,power,disks,severe`; `--suites 2` | 16; 2,907; 96 and 79 | Likewise, with the whole audit |
| 9705 | Running tests, before they were merged | 5 | `suites,leads`, with more cancels; `--suites 1` | 14; 1,466; 41 and 26 | All held |
| 9706 | The same | 5 | Tests that are set back, cancelled or aborted; `--suites 1` | 5; 1,044; 28 and 15 | **Four stopped tests kept less text than they had shown**: [L970](bugs/L970-a-stopped-test-can-keep-less-than-was-shown.md). P156 failed too, since that build had no `tine coverage` |
| 9707 | 86e66d99 | 5 | `all`; `--medley --owning --outsiders` | 24; 6,037; 449 | All held, with the whole audit |
| 9708 | 1fe32105 | 6, and 2 transient | `suites,transients,disks`; `--suites 2` | 9; 2,037; 53 and 51 | All held |

The others had `--short-audit`. In 9702 to 9708, tests of suites went on from a checkpoint 117 times, and 2,593 children were scouted. Nothing shows how many forks ran inline.

**What `replay --task` may leave out.** P44's check took any "not compared" for a match, while those of P10, P35 and P37 took every one for a denial. All four now accept just an append that the model
has for that task, or the text and files of the task whose join the model says conflicts.

**That the checks can fail.** `doctor.py`'s lies were caught by each of the 27 new checks and parts, and by the stricter P44. Then [eight bugs](../tests/planted/suites/tools.patch) were planted in 1fe32105 at once, and seed 9709 ran with no faults.
Seven were caught, by P147 to P150 and P152 to P154. **The one for P156 was missed**: it shows only in the coverage of an aborted run that has a failed bench. No bug was planted in the product for P140 to P146, P151 or P155.

**The simulator**, at 0830c409. Of 1,500 unclean seeds from 7100000, three failed, and none with a wrong answer. In 7100850 a node does not let go of a spare copy, which is NSI1's symptom.
In 7100947 and 7101350 a job "was aborted needlessly" after etcd went back, as at b6a6a58f; that was [the judge's mistake](bugs/H2150-the-simulator-blames-a-submission-that-meets-a-restore.md), in the seeds of that kind that were traced later. All 400 seeds of `seven` from 7200000 passed. `further` was stopped after 25 seeds from 7300000, which passed.

**Not run:** `make promises`, the other sweeps, the sanitizers and the fuzzers.

## Before release 0.7.0, at 9da19a46

A checker who wrote none of Tine made each run once, on a host of 32 cores with a load of 35 to 185. The runs aimed at what had changed since 1fe32105: saved text of running tests, kept memory, holes in a node's heap and skipping.
They also covered the families of faults that the last runs had left out. **No answer was wrong, no acknowledged run was lost, and no job was late.** Four runs failed a check, as the next section explains.

| Seed | `make promises`, with | Faults | Jobs | Verdict |
|---|---|---|---|---|
| 21101 | `--faults 100 --jobs 300 --clients 4` | 109 | 638 | All held. The slowest repair took 14 s |
| 21102 | `--faults 1 --jobs 10 --memory 128M --nodes 5 --clients 1 --only remaking` | 6 | 67 | All held |
| 21103 | `--kinds rounds --memory 128M --nodes 5 --clients 3 --jobs 6 --faults 50 --only kill,kill_lead,pause_lead,cut_off_lead` | 50 | 6 | All held |

`RICH` stands for `--slots 2 --memory 768M --lists --rich`. The counts of runs leave out the suites.

| Seed | The recorder, with | Faults; commands; runs | Verdict |
|---|---|---|---|
| 21001 | `--nodes 5 --seconds 300 --suites 2 --transient 3 --memory 512M --lists --faults suites,transients,lists` | 15; 5,481; 400 | **P83 failed**, and the judge was wrong. Judged again, all held |
| 21002 | `--nodes 5 --seconds 240 --suites 1 --memory 512M --writers 1 --short-audit`, and the four faults that set back, abort, cancel and preempt amid a suite | 9; 1,678; 56 | All held, including P157, which seed 9706 had broken |
| 21003 | `--nodes 5 --seconds 200 --faults engine,spill,leads,two_empty_disks --medley --nested --memory 128M --writers 2` | 26; 3,012; 212 | All held |
| 21004 | `--nodes 6 --seconds 240 --real-disks --faults power,dry,nights,full,crowding --nights --writers 1` | 13; 2,053; 142 | **P41 failed** in 1 trial of 232, by B123 |
| 21005 | `--nodes 4 --seconds 200 RICH --faults sharing,lists --outsiders --backups --probes --files-go --writers 1` | 16; 2,717; 98 | **P41 failed** in 1 trial of 215, by A4 |
| 21006 | `--nodes 6 --racks 3 --seconds 200 --faults racks,repairs,extremes --memory 1G --wide --owning --writers 2` | 25; 2,911; 226 | All held |
| 21007 | `--nodes 6 --seconds 300 --faults admin,stale,wandering --noise --writers 2` | 43; 2,496; 203 | All held |
| 21008 | `--nodes 5 --seconds 300 --faults removals,missed_rm,purges,rivals,waits,census --writers 2` | 14; 2,855; 247 | All held |
| 21009 | `--nodes 5 --seconds 200 --site-etcd 3 --faults site,errors,clocks --retain --weights --writers 2` | 17; 2,097; 156 | All held |
| 21010 | `--nodes 5 --seconds 240 --suites 1 --rtl --transient 2 --memory 512M --writers 1 --faults suites,transients` | 12; 2,191; 59 | All held |
| 21013 | `--nodes 12 --seconds 240 --suites 1 --rtl --memory 512M --writers 1 --faults seven,seats,queue --short-audit` | 29; 1,966; 74 | All held |
| 21015 | `--nodes 5 --seconds 200 RICH --faults upgrades --earlier OLD --nights --writers 2`, where `OLD` is 0.6.0 | 23; 3,769; 278 | **P83 failed**, and the judge was wrong. Judged again, all held. Every node went up and back twice |
| 21016 | `--nodes 6 --seconds 300 --suites 2 --rtl --lists --transient 2 --memory 256M --slots 2 --real-disks --writers 1 --faults suites,power,disks,severe --short-audit` | 15; 2,947; 110 | All held |
| 21017 | `--nodes 4 --seconds 45 --suites 1 --rtl --memory 512M --writers 1 --faults kill_amid_a_suite,restart_amid_a_suite --short-audit` | 3; 340; 19 | All held. It tried the model's bench after that was moved to a file of its own |

A run draws its faults from the families that are named, so it need not have met each of them. `home.py 21014 90` cut the power 16 times without a cluster, and all 2,643 trials held. All 2,563 trials of `second_user.py` held.

### The four failures

- In 21001, two unfinished tests of a cancelled list had left files. The judge still had the old rule that they leave none. The files were true starts of the model's, which is [what it now demands](changed-tests.md#the-outside-judge-and-what-an-aborted-run-keeps).
- In 21015, two jobs were cancelled just after the join that conflicts. That child was shown as failed and with no text, as it is in a whole run. The judge had expected it to pass.
- In 21004, a run with 96 files was acknowledged in parts on six nodes, and only one of them could give all of it when it was cut off from the rest. That is [B123](bugs/B123-a-large-run-needs-several-holders.md). The run was fetched whole with two disks gone for good.
- In 21005, a run's passing tests had had their files let go. One of its three holders lacked the program, so it could not have them made again while it was cut off. That is [A4](bugs/A4-expired-files-need-a-rerun.md). With the other nodes back, the run was fetched whole.

In the last two the command exited with 4 and named the nodes that it needed. P41's check counts a copy only if one node gives the whole run alone, and it was left that strict.

### Skipping, under faults

No record had had a Verilated model. With `--rtl`, half of a suite's tests drive one that skips by default, and are compared with its g++ build. Some pass the model to a child and back in each block.
The number of cycles in which it skipped must be the same on every run. In 21010 and 21013 such tests went on from a checkpoint 11 times.

To show that this check can fail, `kNothingIsExposed` of [planted.cpp](../tests/skipping/planted.cpp) was linked into the bench, with `--nodes 3 --seconds 25 --suites 1 --rtl --faults kill`.
With seed 21011, Tine's own audit aborted both suites and named the chunk, so only P155 failed. With seed 21012 and the audit put off, P160 failed in 10 trials of 10, and P152 and P153 failed too. It also caught `doctor.py`'s lie.

## The simulator, with NSI1 fixed

At 9da19a46, five of 2,500 unclean seeds from 8100000 failed: four as [NSI1](bugs/NSI1-a-cut-off-node-keeps-a-spare-copy.md), and one with an abort that the judge did not excuse. So did one of 600 of `further`, as NSI1.
With the nodes of 179a531f, none failed: of 1,000 unclean seeds from 8100000, 300 of `further` from 8200000, 300 of `nodes` from 8500000, and 700 from 8400000 with only partial cuts, changes and restores.
The nodes' timing has changed between the two, so a seed may tell another story.

## Release 0.7.0, at 451b6cf7

The checker who made [the runs at 9da19a46](#before-release-070-at-9da19a46) made each of these once, after the last change to the product. Four ran at a time, on 32 cores at a load of 35 to 145. **No answer was wrong, and no acknowledged run was lost.**

`make promises` had `--faults 240 --clients 4`, where the defaults are 300 and 10, so that it would end in the time that was left. The mix of faults was the default one. The runs took 33 and 29 minutes.

| Seed | Faults | Jobs | Verdict |
|---|---|---|---|
| 22101 | 260 | 1,928 | All held. All 1,887 accepted jobs finished. All copies were seen again within 32 s of a loss, and within 38 s of silent damage |
| 22102 | 260 | 1,457 | All held. Of 1,409 accepted jobs, one was aborted: it was in flight when `go_on_without_proof` made etcd go back. All copies were seen again within 14 s |

| Seed | The recorder, with | Faults; commands; runs | Verdict |
|---|---|---|---|
| 22001 | `--nodes 5 --seconds 360 --suites 2 --rtl --transient 3 --memory 512M --lists --writers 2 --faults suites,transients,lists` | 20; 4,660; 307 | All held. Tests went on from a checkpoint 73 times |
| 22002 | `--nodes 5 --seconds 360 --suites 2 --rtl --transient 2 RICH --outsiders --backups --probes --writers 1 --faults all,suites,transients,sharing` | 29; 4,760; 145 | **P38 failed** in 1 trial of 72, as explained below. The other 101 checks held |
| 22003 | `--nodes 6 --seconds 240 --real-disks --suites 1 --transient 2 --memory 512M --nights --owning --writers 2 --faults power,disks,severe,nights` | 14; 2,824; 215 | All held |
| 22004 | `--nodes 5 --seconds 150 --lists --memory 512M --faults upgrades --earlier OLD --medley --writers 2 --short-audit` | 15; 1,816; 132 | All held |
| 22005 | `--nodes 12 --seconds 200 --suites 1 --rtl --memory 512M --writers 1 --faults seven,seats,queue --short-audit` | 29; 2,033; 56 | All held |
| 22006 | `--nodes 6 --seconds 240 --faults admin,stale,wandering,engine --noise --medley --nested --memory 128M --writers 2` | 29; 2,063; 133 | All held |

**The failure in 22002 is a false alarm.** P38's check demands that an `ls` which exits with 4 prints nothing. Just after a `recover`, `ls --failed --json` could not read the tests of a run that was between leads.
It printed its report, named that run, said "this may not be every failure" and exited with 4, as [morning.md](../docs/morning.md) says it does. The report had all 15 runs that the judge knew to have ended badly, with their true statuses, and null for the tests of the unread run.
The check is older than that rule. It has not been changed, so it can raise this alarm again.

### The simulator, the sanitizers and the fuzzers

| Commit | Check | Outcome |
|---|---|---|
| 9da19a46 | Beside the sweeps above, from 8200000: 400 of `seven`, 600 of `shown`, 100 of `large`, 2,000 of `nodes`, 3,000 of `schedulers` and 1,000 of `placement` | All held |
| 47a6e186, caa1c48a | The unit tests, under the address and undefined-behaviour sanitizers, and then under the thread sanitizer | All 50 and 51 programs passed |
| The same | 330 and 334 system tests of commands, steps, running tests, transient nodes and forks, on those builds | No sanitizer reported anything. Two tests failed in each, both of which measure memory, as a sanitized build must |
| 47a6e186 | Eleven fuzzers, for 90 s each | Nothing found |
| 451b6cf7 | 10,000 `unclean` seeds from 9100000. From 9200000: 500 of `further`, 200 of `seven`, 300 of `shown`, 100 of `large`, 1,000 of `nodes` and 2,000 of `schedulers` | All held |
| 451b6cf7 | The unit tests, under all three sanitizers | All 51 programs passed |
| 451b6cf7 | Eleven fuzzers, for 120 s each, from the earlier corpus | **The scheduler's failed**: [H2503](bugs/H2503-word-of-a-checkpoint-names-no-task.md). Five of the others made under 10,000 tries, so they show little |

The fixes of H2502, H2503 and L2504 came after all of these.
