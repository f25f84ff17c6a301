# The promises, checked from outside

People who wrote none of the code run an independent recorder against [the promises](../docs/promise-list.md) while the [bugs of 04c87ab](bugs/README.md) are
being fixed. It is in [tests/outside_check](../tests/outside_check/README.md), and shares nothing with `tests/promises` but a few shims. At 04c87ab it had broken 11 promises in 33 runs.

Each node is a process in a network namespace of its own. Two users' clients use only the `tine` command, and each answer is compared with a model in Python.
A seed decides the jobs and the faults, but not the timing.

## What has been changed in it

Its first commit is the testers' own text, so `git log -p tests/outside_check` shows every change.

- **New faults:** power cuts and failed syncs on a real ext4; EIO; a site's etcd, restarted, cut off and restored in four ways; wrong clocks; changes with a node down or amid a restart of all;
  growth from one or two nodes; very old and swapped disks; mishaps after `recover`; sandboxes that are killed or stopped; and a random walk among kills, pauses, cuts, old disks and `recover`.
- **New requests:** nested jobs that spill, ids that are drawn twice, runs that stay in the bin until the audit, runs that are exported, purged and imported again, and jobs with up to 700 inputs or 60 KB of arguments. `home.py` cuts the power under TINE_HOME.
- **New checks:** P32, P41 (three nodes, each cut off alone, give a run's results; and it can be exported without etcd and any two nodes), P61 and P81. P39, P48, P57 and P59 demand more.
- **One new step:** `tine node --found` for the first of one or two nodes, as operations.md says.

No record of the testers' own faults is judged more mildly than before. These allowances are for the new faults only:

| Check | Allows | Why |
|---|---|---|
| P25, P54 | A reading of the time may be off by just what a node's clock then was. P54 does not compare times while a clock is ahead | That is what was really there |
| P64, P70 | An abort of a job that began while fewer than three disks had room, if its message names `tine bin purge` | operations.md at 04c87ab says just that. See [the second reading](#the-second-reading) |
| P71, P69 | A `recover` in the random walk may fail, and after such a walk the recorder may run `recover` once more | It may find every node down, or go on with a disk that is then lost |
| P72 | One try more, if it began while another fault lasted | The three that count come after that fault |

## Runs on release 0.5.0

A checker who wrote none of the code added [upgrades](../tests/outside_check/upgrades.py). With `--earlier`, that release founds the cluster and builds the programs. Each node in turn is stopped, one time in four by SIGKILL,
and comes back with the other release while jobs run. Then the clients follow, and fetch and replay saved runs. P80 now also demands that `status` shows each node's new release, that no job is aborted, and that every answer
is the model's and stays the same. Each of those three parts failed on a doctored record. No check was loosened.

Every run is here, each made once at 0686e670, side by side and beside the checker, at a load of up to about 80. `RICH` stands for `--slots 2 --memory 768M --lists --rich`, and `OLD` for an installed 0.4.0.

| Arguments | Faults | Runs acknowledged | Verdict |
|---|---|---|---|
| `--seed 15001 --nodes 5 --seconds 170 --faults engine,spill,leads,kill,two_empty_disks --medley --nested --memory 128M --writers 2` | 28 | 103 of 148 | Held (58 checks) |
| `--seed 15002 --nodes 6 --racks 3 --seconds 170 --faults nights,racks,power --real-disks --nights --writers 2` | 9 | 216 of 301 | **Broke P72; checker at fault.** `power` includes a change of nodes, which `--racks` does not allow: `cluster add` named no rack, and was rightly refused. 64 checks held |
| `--seed 15003 --nodes 4 RICH --seconds 170 --faults sharing,lists --outsiders --backups --probes --writers 1` | 15 | 85 of 102 | Held (81 checks). Tests resumed 21 times, and yielded 25 |
| `--seed 15004 --nodes 5 RICH --seconds 150 --faults upgrades --earlier OLD --nights --writers 2` | 18 | 121 of 177 | **Broke P41**, in 1 trial of 260: [NSJ1](bugs/NSJ1-one-holder-lacks-a-runs-other-packs.md). 71 checks held. All nodes went up, back and up again |
| `--seed 15005 --nodes 4 --seconds 150 --faults upgrades --earlier OLD --noise --medley --nested --writers 2` | 21 | 143 of 182 | Held (54 checks). All nodes went up and back |
| `--seed 15006 --nodes 6 --racks 3 --seconds 60 --faults racks,power_cut_all --real-disks --nights --writers 2 --short-audit` | 3 | 61 of 62 | Held (56 checks). Made afterwards, since 15002 never drew the loss of a rack |

No answer was wrong, and no acknowledged run was lost. NSJ1's run began after the last node had 0.5.0. Each of its files had three copies, so the list charges P39 with it, and not P41.

**Not checked by these records:** `finish-upgrade`, since both releases have level 8; Verilator's models; a test's web page; gdb's commands for times and signals; output files of gigabytes.

## Runs on release 0.4.0

Runs are now private, long tasks are preempted, and a task's writes and readings of the clock no longer reach its node one by one. A checker who wrote none of the code added two things.

**A second user.** [second_user.py](../tests/outside_check/second_user.py) has a user of another group try each command, page and metric on a run whose every name, text, file and error holds one word:
while it runs, ended, aborted, in the bin, restored, without a quorum, and in a cluster made from a backup. No reply or file may have that word or the id. With a quorum, a shortened id or a night must
get the very reply that an unused one does. The owner, the group and the administrator must be served. Revocation and quotas follow.

| Commit | Verdict |
|---|---|
| 2b670631 | No leak. **Broke P49**: [NRJ1](bugs/NRJ1-debug-at-a-step-of-a-list.md). One `diff` without a quorum passed the script's limit of 120 s. The script's own last step failed, on a flag that did not exist yet |
| 1e0e77e6 | Held (2,557 trials). The limit was now P68's 240 s, and only the outsider tried `debug --step` |
| 32d61a4f | Held (2,557 trials) |

Without a quorum, listings [take turns on a node](bugs/NQI2-one-holder-cannot-report-a-list.md), which is the likely cause of that wait. One `ls` exits with 4 after 11 s, and twenty at once after 61 to 114 s; under 0.3.0, 68 to 129 s.
By hand, at 2b670631, these held too: `assign` and `revoke` after an upgrade from 0.3.0; `revoke` amid a `wait`; an import under another user's id; a replay by a member of two groups;
and 50,000 flushed lines before a test's wild store, stack overflow or timeout, and as a root's text before a `cancel` or `--timeout`.

**More for the recorder.** With `--rich`, a test may flush 100 lines in each block and read them back, read the clock 20,000 times, scatter words over 16 GiB and give parts back, or write at random in 80 MiB.
All that goes into its chain. `peek --end` gives the test's own count of flushed lines, which its file must match. The faults are in [sharing.py](../tests/outside_check/sharing.py), and the new checks are
P110, P120 to P123 and P130 to P133. `doctor.py` made each check and part fail on a doctored record.

| Old check | Change, which nobody else has read |
|---|---|
| P100 | Stricter. After SIGTERM or a drain, an endless test must go on with all the work that its node says it saved |
| P1, P8, P10, P23, P83 | After seed 14003: the model of the job `rules` has the line that a `fork`'s child prints, as tools.md has allowed since 0.3.0, which gives the same hash. It also has each child's text |
| P80 | After seed 14003: the export of "another version" had become version 5, which is a real one. It is now 68 |

Every run is here, each made once, up to two at a time, at a load of 80 to 145. `RICH` stands for `--slots 2 --memory 768M --lists --rich`. *Yielded* counts tests that were saved because another had their slot.

| Commit | Arguments | Faults | Runs acknowledged | Resumed | Yielded | Verdict |
|---|---|---|---|---|---|---|
| 2b670631 | `--seed 14000 --nodes 4 RICH --seconds 170 --faults sharing --outsiders --backups --writers 1` | 13 | 43 of 66 | 30, 15 | 25 | Held (73 checks) |
| 2b670631 | `--seed 14001 --nodes 5 RICH --seconds 130 --faults lists --outsiders --writers 1` | 10 | 24 of 31 | 29, 16 | 32 | Held (62 checks) |
| 008f6b06 | `--seed 14002 --nodes 5 RICH --seconds 150 --faults chase_a_test,preempt_a_list,drain_amid_a_list,cancel_amid_a_list,lose_lead_amid_a_list,revoke_amid_faults --real-disks --outsiders --backups --writers 1` | 12 | 37 of 53 | 28, 12 | 30 | Held (71 checks) |
| 008f6b06 | `--seed 14003 --nodes 4 --seconds 130 --faults brief,leads,engine,nights --nights --medley --owning --probes --outsiders --writers 2` | 23 | 58 of 94 | | | **Checker at fault** in P1, P8, P10, P23, P80 and P83, as above: no record of 0.3.0 had `--probes`. Judged again, all but P80 hold. One job of forks 254 deep was aborted for memory amid faults, which the judge excuses |
| 1e0e77e6 | `--seed 14004 --nodes 4 RICH --seconds 170 --faults sharing,restart_all_amid_a_list --outsiders --backups --probes --writers 1 --short-audit` | 12 | 90 of 100 | 45, 24 | 33 | Held (82 checks) |
| 5c90cf24 | `--seed 14005 --nodes 5 RICH --seconds 150 --faults pause_amid_a_list,cut_amid_a_list,kill_amid_a_list,cancel_amid_a_list,engine,preempt_a_list --nights --nested --writers 2 --short-audit` | 9 | 110 of 130 | 26, 14 | 37 | Held (69 checks) |
| 32d61a4f | `--seed 14006 --nodes 4 RICH --seconds 170 --faults sharing,restart_all_amid_a_list --outsiders --backups --probes --writers 1` | 12 | 50 of 66 | 22, 15 | 11 | Held (81 checks) |
| 32d61a4f | `--seed 14007 --nodes 5 RICH --seconds 170 --faults lists --real-disks --outsiders --nights --writers 1` | 13 | 41 of 64 | 34, 25 | 38 | Held (69 checks) |
| 50a373e1 | `--seed 14100 --nodes 4 RICH --seconds 170 --faults sharing,restart_all_amid_a_list --outsiders --backups --probes --writers 1` | 15 | 118 of 152 | 25, 14 | 17 | Held (88 checks). Run after the last change of code by one of its authors, and in none of the totals below |

No answer was wrong, and no acknowledged run was lost. The outsider's 3,158 requests and the revoked users' 868 got nothing. Tests with sparse memories resumed 52 times, and those with large ones 48.

**Not checked by these records.**

| Promise | Unchecked |
|---|---|
| P100 | Lost work is judged by the nodes' own logs, 16 times, for a test that reads no clock. So [NRK1](bugs/NRK1-idle-nodes-leave-before-others-have-saved.md) could not show. Not `cluster down` amid a job, but SIGTERM to all |
| P110 | That a slot comes within a second; a replay's priority by itself; that shares end up even |
| P120 | Anything but the commands and pages, such as asking for a file by its hash |
| P130 | A test that has not ended when its run is cancelled keeps no file, as commands.md says, and the judge demands that |
| P131 | That a repeated reading is at most 10 ms old |
| P132 | Dense states over 80 MiB |
| P133 | RTL names, `wave`, `diff --task`, and gdb backwards. Only 20 of 98 looks at a test found a saved checkpoint; these tests are short, and get little room |

## Runs on release 0.3.0

A run may now be a list of tests, which talk to tools, take checkpoints, move between nodes and outlive their lead. The old jobs' tasks were too short to take a checkpoint.
A checker who wrote none of the code added [a bench](../tests/outside_check/bench.cc) whose tests take up to 7 s. Every 40 ms a test folds all its state into one chain: a table that it keeps rewriting,
one that it seldom touches, blocks that it allocates and frees, its place in an input, the clock, and a sum that z3 keeps for it. The chain goes to its text, to a log that it appends to, and to a buffered file.
[The model](../tests/outside_check/list_model.py) takes only the seed and the clock's readings from the text, and works out every byte of the rest. Tests go wrong in eight ways, and a third of the lists share a boot.
The faults are in [lists.py](../tests/outside_check/lists.py), and the new checks are P96 to P102. `doctor.py` made each fail on a doctored record.

| Old check | Change |
|---|---|
| P8, P53 | Stricter. Text may leave the true text only after an abort, and must then be exactly what is left of each child that is no error in JUnit, in their order. It now covers nights with stamps too. The 12 such texts of seed 13000 pass. None does with its last lines swapped, cut or doubled, with a child made an error, or with no abort |
| P53 | For a list, `logs` must give its tests' text, in order |
| P4 | A list that logs values is not run again on one node, where it could have nothing to be compared with |
| The replay of a job of one step goes to step 1, which NOQ2's author changed | **Right.** There is no step 2 to go to, the draws are the same, and every other job has two steps. But NOQ2's test has passed only once, and the record of its earlier failure was not kept |

Every run is here, each made once, two at a time and for some minutes three, at a load of 30 to 120. *Resumed* counts the times that a node's log says a listed test went on from a checkpoint, and those of them from another node's disk.

| Commit | Arguments | Faults | Runs acknowledged | Lists | Resumed | Verdict |
|---|---|---|---|---|---|---|
| e1a96c7a | `--seed 13000 --nodes 5 --seconds 130 --faults brief,leads,nights,changes,kill_all --nights --writers 2` | 19 | 84 of 137 | 0 | | Held (61 checks), by the old judge and the new |
| e1a96c7a | `--seed 13001 --nodes 5 --slots 2 --seconds 110 --faults lists --lists --writers 1` | 6 | 61 of 75 | 28 | 2, 2 | **Broke P39**, by A and B: all 37 fetches of a list from a lone holder failed. Stopped by hand amid that audit. **Checker at fault** in P1, P10 and P96: its model had a test print after it had aborted |
| 26ae4434 | `--seed 13002 --nodes 5 --slots 2 --seconds 140 --faults lists --lists --writers 1` | 10 | 32 of 42 | 19 | 19, 14 | **Broke P39** likewise, in 40 fetches, and was stopped there too. 56 checks had held |
| 26ae4434 | `--seed 13003 --nodes 3 --slots 2 --seconds 130 --faults lists,leads,engine --lists --files-go --writers 1` | 18 | 19 of 27 | 7 | 6, 0 | **Broke P31, P39, P41 and P83**, all by B |
| 26ae4434 | `--seed 13004 --nodes 4 --slots 2 --seconds 150 --faults lists,kill_tools_amid_a_list,brief --lists --files-go --nights --writers 1` | 19 | 40 of 56 | 11 | 12, 5 | **Broke P31 and P41**, for lists only: A, B, and by its signs C. **Checker at fault** in P39: repair had since moved five runs off the survivor that it asked |
| 05ef28bd | `--seed 13005 --nodes 3 --slots 2 --seconds 130 --faults lists,power --real-disks --memory 128M --lists --writers 1` | 8 | 68 of 88 | 22 | 10, 3 | **Broke P39** by B, in 52 fetches, and was stopped there. **Checker at fault** in P19: a timeout's advice names `max_ticks` |
| a92b5a93 | `--seed 13006 --nodes 5 --slots 2 --seconds 130 --faults lists,leads --lists --files-go --writers 1` | 20 | 57 of 73 | 12 | 13, 10 | **Broke P41** by C, for eight lists. The first run after the fix of A and B |
| a92b5a93 | `--seed 13007 --nodes 3 --slots 2 --seconds 70 --faults lists --lists --writers 1` | 9 | 29 of 37 | 11 | 8, 3 | Held (58 checks) |
| b572deef | `--seed 13008 --nodes 5 --slots 2 --seconds 110 --faults lists --lists --writers 1` | 10 | 69 of 86 | 22 | 13, 8 | Held (63 checks) |
| b572deef | `--seed 13009 --nodes 4 --slots 2 --seconds 100 --faults drain_amid_a_list,restart_amid_a_list,pause_amid_a_list,kill_leads,nights,old_disk --lists --nights --writers 1` | 13 | 42 of 68 | 12 | 6, 4 | **Broke P83**: [NQJ1](bugs/NQJ1-a-cancel-hides-a-conflict.md), which is new, open, and in no list |

No answer was wrong, in 144 lists whose tests resumed 89 times. [Two bugs](bugs/NQI2-one-holder-cannot-report-a-list.md), now fixed, kept acknowledged lists from being fetched while etcd had no quorum; `wait` exited with 4, and wrote no file.

- **A.** A report needs the list itself, which only the job's holders had. So a holder of the results could not serve them alone.
- **B.** To say which failures are new, `wait` lists earlier runs. It ignored that this failed, but its link to the cluster had then given up for good. Those listings still queue on a node that has no etcd: three failed lists, fetched at once, took 7, 11 and 14 s.

**C** remains. Once `--files-days` has let files go, a lone holder of the results cannot make them again unless it also has the program, the inputs and the log. It says so, and still gives the verdicts and the failed tests' files.
operations.md and P39 now admit that. The judge does not, so a record with `--files-go` and more than three nodes will break P41.

Three faults of the checker were mended after they showed, and nobody else has read those changes: the model's test that aborts; P19 reads only a reason's first line; and the last survivor is asked for what it was last said to hold.

**Not checked by these records.**

| Promise | Unchecked |
|---|---|
| P93 to P95 | No simulator runs here, so neither `max_time` nor coverage. A shared boot is tried only by `tine_branch()`, and no test is refused |
| P96 | Lists of more than a dozen tests, tests that fork, `--failed-in`, `--night`, and `--only` with `run` |
| P99 | What a tool can reach, one that is missing, and one that replies otherwise |
| P100 | How much work is lost, and so that a test really runs on through a failover. A test that started over would pass. States of more than 3 MB, and damaged checkpoints |
| P101 | The order itself |

## Runs on release 0.2.0

Results are now saved in packs by workers, repair goes by an index, and an aborted run keeps its finished children. The old jobs wrote few files, so they would have met little of that.
A checker who wrote none of the code added [a night](../tests/outside_check/night.h) of tests with logs. Each task takes a *stamp*: 0, the time, or how far a loop got before a timer's signal.
That goes into its text, its log, an inherited file and its parent's memory, and a later test reads it back from the log. So a pack of one attempt beside the text of another would show.
The faults are in [nights.py](../tests/outside_check/nights.py), and the new checks are P83 to P88. `doctor.py` made each new check and part fail on a doctored record.

Two checks demanded an old rule, and were rewritten before any record was made:

| Check | Was | Is |
|---|---|---|
| P62 | A case for each joined child | Also a failing case `0` if the run went wrong in no child, and no error in a run with an answer |
| P8, P53 | An aborted run's text is the start of the true text | Such a start; then only lines of later children of the root, in their order, and what children appended, once each. P83 compares each kept child with the model. A run with an answer is judged as before |

Every run is here, each made once, two at a time, at a load of 15 to 100. The last four are on a48d7751, which has the last fixes. The count of faults includes the three of each audit.

| Commit | Arguments | Faults | Runs acknowledged | Verdict |
|---|---|---|---|---|
| ccf1d7f7 | `--seed 12000 --nodes 5 --seconds 130 --faults nights --nights --writers 2 --probes` | 10 | 182 of 259 | Held (74 checks) |
| ccf1d7f7 | `--seed 12001 --nodes 3 --seconds 130 --faults nights,repairs,census --nights --real-disks --writers 2` | 12 | 54 of 95 | Held (61 checks) |
| ccf1d7f7 | `--seed 12002 --nodes 9 --seconds 150 --faults racks,nights --racks 3 --nights --writers 2` | 12 | 193 of 294 | Held (62 checks) |
| ccf1d7f7 | `--seed 12003 --nodes 5 --seconds 170 --faults nights,repairs,census --nights --real-disks --writers 2` | 17 | 123 of 186 | Held (66 checks) |
| ccf1d7f7 | `--seed 12004 --nodes 5 --seconds 150 --faults brief,leads,engine,spill,nights --nights --owning --memory 128M --writers 2` | 17 | 145 of 204 | Held (61 checks) |
| c1fb646d | `--seed 12005 --nodes 4 --seconds 150 --faults admin,disks,severe --grow-from 3 --nights --noise --writers 2` | 20 | 62 of 98 | Held (59 checks) |
| c1fb646d | `--seed 12006 --nodes 5 --seconds 150 --faults stock,repairs,removals,purge_beside_long_jobs --stock 600 --nights --writers 1` | 11 | 674 of 712 | Held (62 checks) |
| c1fb646d | `--seed 12007 --nodes 5 --seconds 150 --faults power,dry,extremes --real-disks --nights --memory 512M --writers 1` | 11 | 59 of 93 | Held (58 checks) |
| c1fb646d | `--seed 12008 --nodes 3 --seconds 120 --faults site,errors,amid_a_night,abort_a_night --site-etcd 1 --nights --weights --writers 2` | 9 | 58 of 98 | Held (58 checks) |
| c1fb646d | `--seed 12009 --nodes 5 --seconds 110 --faults wandering,lasting_partial_cut,cancel_as_the_lead_dies --nights --writers 2` | 6 | 110 of 164 | Held (61 checks) |
| a48d7751 | `--seed 12010 --nodes 9 --seconds 130 --faults racks,nights,repairs --racks 3 --nights --writers 2` | 15 | 138 of 196 | Held (58 checks) |
| a48d7751 | `--seed 12011 --nodes 5 --seconds 130 --faults nights,leads,disks --nights --owning --probes --writers 2` | 12 | 138 of 200 | Held (71 checks) |
| a48d7751 | `--seed 12012 --nodes 3 --seconds 110 --faults nights,power_cut_all,kill,restart_without_some_packs --nights --real-disks --writers 2` | 9 | 78 of 112 | Held (60 checks) |
| a48d7751 | `--seed 12013 --nodes 3 --seconds 40 --faults abort_a_night --nights --writers 1` | 6 | 16 of 32 | Held (51 checks) |

That is 14 records, 29,102 commands, 2,030 acknowledged runs and 167 faults. No promise was broken: no answer was wrong, and no acknowledged run was lost or denied.

- Fifteen nights with a hung test were cancelled, thirteen of them just as nodes or disks went. Each kept every test but the hung one, equal to the model's and to a whole run's with its log.
- A rack of three nodes, of nine, lost all its disks five times.
- No aborted run kept fewer steps than it had shown, which was [NOG1](bugs/NOG1-an-abort-loses-what-the-last-lead-showed.md).

**Not checked by these records.** They are short, so each drew only some of the faults that it names.

| Promise | Unchecked |
|---|---|
| P61, P66, P75 | No record drew a wrong clock, a lasting fault or 60,000 tasks. P2, P15, P42, P72, P74, P76 and P81 were exercised only before a48d7751 |
| P41, P85 | A run of over 128 MiB, whose packs have several sets of holders. That a saved task is not run again |
| P40, P60, P64 | How much repair copies. That a purged run's packs leave the vaults. Full disks |
| P83 | That the unfinished are named outside JUnit. A child that had ended, but was neither joined nor yet said to be saved |
| P84 | That a wrong first pass is caught, which `test_verify.py` tries. Here sound runs had only to pass |
| P80, P89 to P92 | Upgrades, streams, system calls, reseeding and simulators' errors have only their authors' tests |

## Runs on the code of 4c8630f

dbc2229 changes no code, and its build is the same, byte for byte. Every run is here, each made once, four at a time, at a load of 110 to 280, with the checker unchanged.
The count of faults includes the three of each audit.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| 4c8630f | `--seed 11000 --nodes 5 --seconds 130 --faults full,waits --real-disks --writers 2` | 4 | 66 of 95 | Held (55 checks) |  |
| 4c8630f | `--seed 11001 --nodes 9 --seconds 100 --faults power,extremes --real-disks --memory 512M --writers 2` | 11 | 97 of 143 | Held (59 checks) | It drew no job of 60,000 tasks |
| 4c8630f | `--seed 11002 --nodes 4 --seconds 100 --faults site,removals_then_etcd_goes_back --site-etcd 1 --writers 2 --weights` | 9 | 54 of 81 | Held (55 checks) |  |
| 4c8630f | `--seed 11003 --nodes 3 --seconds 20 --faults purge_after_an_interrupted_submit --writers 1` | 3 | 10 of 17 | Held (41 checks) | The case of NOG3: the space was freed both times |
| dbc2229 | `--seed 11004 --nodes 5 --seconds 130 --faults all --noise --writers 3 --owning --wide --probes` | 12 | 196 of 258 | Held (70 checks) |  |
| dbc2229 | `--seed 11005 --nodes 4 --seconds 100 --faults wandering,two_recovers --real-disks --writers 2 --owning --probes` | 8 | 48 of 67 | Held (63 checks) |  |
| 4c8630f | `--seed 11006 --nodes 3 --seconds 120 --faults site,missed_rm --site-etcd 3 --writers 2 --weights` | 12 | 62 of 92 | Held (56 checks) | It drew the fault of NNI5 |
| 4c8630f | `--seed 11007 --nodes 5 --seconds 120 --faults engine,spill,leads --nested --memory 128M --writers 2` | 25 | 53 of 84 | Held (55 checks) |  |
| dbc2229 | `--seed 11008 --nodes 9 --seconds 120 --faults wandering,removals --writers 2 --owning` | 9 | 77 of 111 | Held (59 checks) |  |
| dbc2229 | `--seed 11009 --nodes 3 --seconds 100 --faults severe,disks --noise --probes --writers 2` | 17 | 46 of 70 | Held (68 checks) |  |
| dbc2229 | `--seed 11010 --nodes 5 --seconds 120 --faults stock --stock 600 --writers 2` | 11 | 657 of 685 | Held (54 checks) |  |
| dbc2229 | `--seed 11011 --nodes 4 --seconds 100 --faults purges --memory 512M --writers 3` | 5 | 69 of 113 | Held (57 checks) | It drew only `purge_a_twin` |
| dbc2229 | `--seed 11012 --nodes 5 --seconds 130 --faults lasting --medley --writers 2` | 5 | 81 of 122 | Held (55 checks) |  |
| dbc2229 | `--seed 11013 --nodes 4 --seconds 120 --faults clocks,errors,dry --real-disks --retain --writers 2` | 9 | 58 of 77 | Held (55 checks) |  |
| dbc2229 | `--seed 11014 --nodes 4 --seconds 120 --faults admin,rivals,stale --writers 2 --owning` | 12 | 46 of 83 | **Broke P56** | **New, NOQ1**; see below |
| dbc2229 | `--seed 11015 --nodes 3 --seconds 100 --faults crowding,full_disks_and_a_restart --real-disks --writers 1` | 4 | 32 of 54 | **Broke P64** | NOQ2; see below |
| dbc2229 | `--seed 11016 --nodes 3 --seconds 100 --faults admin,ancient_disk --grow-from 1 --writers 2 --wide` | 13 | 27 of 59 | Held (55 checks) |  |
| dbc2229 | `--seed 11017 --nodes 4 --seconds 20 --faults cancel_as_the_lead_dies --writers 1` | 4 | 13 of 22 | **Broke P54** | [NOG1](bugs/NOG1-an-abort-loses-what-the-last-lead-showed.md), which is open: 44 steps shown, 0 kept |

That is 18 records, 23,931 commands, 1,692 acknowledged runs and 173 faults. No acknowledged run was lost or denied, and no answer was wrong. Every promise but P75 was exercised in some record.

**NOQ1, open.** A `tine run` got SIGTERM just after its run had ended well, and died of it with no outcome and no `--result`. `Attend` in `job_commands.cc` gives up the signal handlers before `Deliver` writes the reports.
It repeated twice of twice without a cluster, by a signal as the first of 3,000 files appeared in `--out`: only 1 and 4 files were written. A signal in mid-run gave 4 and a result, as promised.

**NOQ2, open, and traced only by logs and reading.** Four of ten jobs of 1 MiB waited until their `--timeout`, since n2 had "0 MiB left". The six that n2 itself led were saved.
The fault leaves 64 MiB, all of it within ext4's reserve for root. The recorder's nodes run as root and can write there, but a node reports only the room that other users have.
[NNX4](bugs/NNX4-a-waiting-job-crowds-out-small-ones.md) names that as a cost of its fix. So this record neither confirms that fix nor shows its bug again. No control on a disk without a reserve was run, and the verdict stands.

## Runs since 17e3f3b

Every run is here, each made once, three or four at a time, at a load of 60 to 270. A short run does not draw every fault that it names.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| 17e3f3b | `--seed 10000 --nodes 5 --seconds 130 --faults all --noise --writers 3 --owning --wide` | 9 | 127 of 179 | Held (58 checks) |  |
| 17e3f3b | `--seed 10001 --nodes 4 --seconds 120 --faults purges,extremes --memory 1G --writers 2` | 9 | 69 of 105 | Held (54 checks) |  |
| 17e3f3b | `--seed 10002 --nodes 3 --seconds 100 --faults crowding,power --real-disks --writers 1` | 10 | 23 of 33 | Held (51 checks) | It did not draw `crowding` |
| 17e3f3b | `--seed 10003 --nodes 5 --seconds 120 --faults stock --stock 1500 --writers 2` | 8 | 1,594 of 1,639 | Incomplete | **Cut short** by a limit of 900 s, while each node was asked alone for 1,594 runs. What had been recorded held. That step now asks for a sample of a stock |
| 17e3f3b | `--seed 10004 --nodes 9 --seconds 120 --faults wandering,removals --writers 2 --owning` | 7 | 57 of 86 | Held (56 checks) |  |
| 17e3f3b | `--seed 10005 --nodes 3 --seconds 120 --faults site,missed_rm --site-etcd 3 --writers 2 --weights` | 12 | 45 of 78 | **Broke P58** | [NNI5](bugs/NNI5-a-lone-holder-serves-a-removed-run.md): a holder that was down during `rm` served the run alone |
| 17e3f3b | `--seed 10006 --nodes 4 --seconds 120 --faults admin,rivals,stale --writers 2 --owning` | 12 | 48 of 77 | Held (60 checks) |  |
| 17e3f3b | `--seed 10007 --nodes 5 --seconds 120 --faults engine,spill,leads --nested --memory 128M --writers 2` | 22 | 56 of 89 | Held (57 checks) |  |
| 17e3f3b | `--seed 10008 --nodes 4 --seconds 120 --faults clocks,errors,dry --real-disks --retain --writers 2` | 9 | 117 of 153 | Held (54 checks) |  |
| 17e3f3b | `--seed 10009 --nodes 5 --seconds 130 --faults full,waits --real-disks --writers 2` | 5 | 28 of 48 | Held (53 checks) |  |
| 17e3f3b | `--seed 10010 --nodes 4 --seconds 130 --faults kill,pause,leads,engine --medley --memory 128M --writers 2` | 16 | 24 of 45 | Held (54 checks) |  |
| 17e3f3b | `--seed 10011 --nodes 4 --seconds 60 --faults purge_beside_long_jobs,kills_amid_the_deepest_forks --memory 512M --writers 1` | 3 | 16 of 32 | **Broke P60** | [NNX3](bugs/NNX3-a-long-job-delays-a-purge.md) |
| 17e3f3b | `--seed 10012 --nodes 3 --seconds 30 --faults crowding --real-disks --writers 1` | 4 | 22 of 39 | Held (44 checks) | **The fault did not bite:** root could still write in ext4's reserve. See 10021 |
| 17e3f3b | `--seed 10013 --nodes 5 --seconds 90 --faults cancel_as_the_lead_dies,kills_amid_60000_tasks,pause --probes --memory 1G --writers 1` | 10 | 29 of 43 | Held (61 checks) | The cancels came only after the next lead had caught up. They now come sooner |
| 17e3f3b | `--seed 10014 --nodes 9 --seconds 100 --faults cancel_as_the_lead_dies,leads,split,cut_partly,two_empty_disks --medley --probes --writers 2 --owning` | 17 | 59 of 92 | **Broke P54 P68** | P54: NOG1. P68: **the job was at fault**; see below |
| 17e3f3b | `--seed 10015 --nodes 5 --seconds 120 --faults stock --stock 600 --writers 2` | 10 | 695 of 744 | **Broke P10 P35** | **Recorder at fault:** it asked for step 2 of a run with one step. The stock now has two |
| 17e3f3b | `--seed 10016 --nodes 3 --seconds 100 --faults severe,disks --noise --probes --writers 2` | 17 | 22 of 38 | Held (64 checks) |  |
| 17e3f3b | `--seed 10017 --nodes 5 --seconds 120 --faults brief,spill --medley --memory 96M --slots 2 --writers 2` | 18 | 18 of 37 | **Broke P66 P68** | **The job was at fault**, by its signs, as in 10014 |
| 17e3f3b | `--seed 10018 --nodes 4 --seconds 100 --faults site,removals_then_etcd_goes_back --site-etcd 1 --writers 2 --weights` | 10 | 72 of 109 | **Broke P74** | [K63](bugs/K63-undone-by-etcd.md): a weight went back with etcd |
| 9171346 | `--seed 10019 --nodes 3 --seconds 100 --faults admin,ancient_disk --grow-from 1 --writers 2 --wide` | 15 | 56 of 85 | Held (53 checks) |  |
| 083a5ca | `--seed 10020 --nodes 5 --seconds 130 --faults lasting --medley --writers 2` | 6 | 95 of 141 | Held (56 checks) |  |
| 17e3f3b | `--seed 10021 --nodes 3 --seconds 20 --faults crowding --real-disks --writers 1` | 4 | 9 of 17 | **Broke P64** | [NNX4](bugs/NNX4-a-waiting-job-crowds-out-small-ones.md): 7 of 10 small jobs |
| 083a5ca | `--seed 10022 --nodes 9 --seconds 100 --faults power,extremes --real-disks --memory 512M --writers 2` | 15 | 114 of 160 | **Broke P54** | NOG1 |
| 083a5ca | `--seed 10023 --nodes 4 --seconds 100 --faults wandering,two_recovers --real-disks --writers 2 --owning --probes` | 8 | 44 of 66 | Held (67 checks) |  |
| 083a5ca | `--seed 10024 --nodes 4 --seconds 100 --faults purges --memory 512M --writers 3` | 5 | 137 of 202 | Held (56 checks) | The faults of 10011, after the fix of NNX3 |
| 083a5ca | `--seed 10025 --nodes 3 --seconds 100 --faults crowding,full_disks_and_a_restart --real-disks --writers 1` | 5 | 14 of 29 | Held (51 checks) | The fault of 10021, after the fix of NNX4 |
| 1dbfce6 | `--seed 10026 --nodes 3 --seconds 20 --faults purge_after_an_interrupted_submit --writers 1` | 3 | 25 of 39 | **Broke P60** | NOG3 |
| cd939bf | `--seed 10027 --nodes 9 --seconds 90 --faults admin,stale,rivals --writers 2 --owning --probes` | 7 | 48 of 72 | Held (68 checks) | The judge crashed on an imported run in its check of P63. Judged again once that was mended |
| cd939bf | `--seed 10028 --nodes 5 --seconds 100 --faults brief,spill,engine --medley --memory 256M --slots 2 --writers 2` | 15 | 96 of 134 | Held (56 checks) |  |
| cd939bf | `--seed 10029 --nodes 5 --seconds 100 --faults stock --stock 300 --writers 2` | 11 | 421 of 461 | Held (57 checks) |  |
| cd939bf | `--seed 10030 --nodes 4 --seconds 90 --faults dry,power,errors --real-disks --writers 2 --probes` | 13 | 87 of 127 | Held (69 checks) | Judged again, as 10027 was |
| 4e205ae | `--seed 10031 --nodes 5 --seconds 100 --faults stock,flip_vault,drained_and_two_more_lost --stock 240 --writers 2` | 14 | 337 of 389 | Held (61 checks) | This and those below came after the change to repair of NOA1 |
| 4e205ae | `--seed 10032 --nodes 9 --seconds 90 --faults disks,power_cut_amid_repair,kill_all,alone_amid_a_move --real-disks --writers 2 --wide` | 8 | 64 of 100 | Held (60 checks) |  |
| 4e205ae | `--seed 10033 --nodes 4 --seconds 90 --faults losses_in_a_row,old_disk,recover,drain --writers 2 --probes` | 8 | 31 of 48 | Held (66 checks) |  |
| 4e205ae | `--seed 10034 --nodes 5 --seconds 70 --faults flip_vault,drain,leads,kill_all --writers 2 --owning --probes` | 14 | 47 of 69 | Held (70 checks) |  |
| 4e205ae | `--seed 10035 --nodes 3 --seconds 60 --faults missed_rm,two_old_disks,kill_all,leads --writers 2 --weights --probes` | 14 | 43 of 69 | Held (68 checks) |  |
| 36365c6 | `--seed 10036 --nodes 4 --seconds 45 --faults site_goes_back,removals_then_etcd_goes_back --site-etcd 1 --writers 2 --weights` | 5 | 29 of 40 | **Broke P74** | After the fix of K63. One reading lacked a weight, when etcd and two disks had gone back and `recover` went on with just those two nodes. Not repeated or traced |
| 36365c6 | `--seed 10037 --nodes 3 --seconds 45 --faults two_old_disks,recover --writers 2 --weights` | 5 | 36 of 57 | Held (53 checks) |  |
| 36365c6 | `--seed 10038 --nodes 5 --seconds 45 --faults leads,changes,kill_all --writers 2 --weights` | | | Incomplete | **Cut short** by a limit of 225 s, and not counted below |

That is 38 records, 56,171 commands, 4,854 acknowledged runs and 383 faults. No acknowledged run was lost or denied, and no answer was wrong. [attacks.md](attacks.md#the-core-under-load) has NOG1 and NOG3.

New are the faults of [burdens.py](../tests/outside_check/burdens.py), `--medley` and `--probes`; checks of the 14 promises that had none; and more demands of P33, P44, P54, P60 and P64. No allowance was added to an old check.
The new part of P44 lets a replay be aborted for memory, and that of P54 lets steps be lost if etcd may have gone back. `doctor.py` falsified one event for each check and each part, and all 93 complained.

**The two slow jobs.** In 10014 and 10017 a medley of 32 MiB took 244 and 283 s, and gave the right answer. Both had printed their last phase when the recorder gave up. What follows that is one task that does all the work again
in plain loops, and writes at random over more than a sixth of `--memory`, which limits.md calls slow. Alone, with no cluster and no fault, the job of 10014 took 120 s on 256 MiB, of which 92 s were in that task; and 12 s on 1 GiB. Long medleys now have 8 or 16 MiB. The judge's limits stay.

Three later runs, which are not counted above:

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| e689dad | `--seed 10611 --nodes 5 --seconds 120 --faults wandering,disks,severe --writers 2 --owning` | 7 | 89 of 130 | Held (56 checks) |  |
| f7e4b3e | `--seed 10612 --nodes 4 --seconds 110 --faults crowding,full,purges --real-disks --writers 2` | 5 | 91 of 130 | Held (57 checks) | It drew full disks once, and no purge or crowding |
| 1a49af5 | `--seed 10613 --nodes 5 --seconds 90 --faults engine,spill,leads --nested --memory 128M --writers 2` | 13 | 51 of 83 | Held (55 checks) |  |

### What no record checks

Every promise now has a check, and each was exercised in some record. These parts have none:

| Promise | Unchecked |
|---|---|
| P4, P75 | More than a dozen nodes; 200 GB; and any time. P75 asks only for the right answer of 60,000 tasks amid kills |
| P5 | A second processor. Only `rdtsc` is tried |
| P6, P12 to P15, P19, P24 | The programs behind the open bugs of the compiler and the runtime: wild loads from Tine's memory, inherited readers, assembly, prebuilt libraries, Verilator. P24 is one line of `<random>`, `<regex>` and `<cmath>` |
| P10, P34 to P36, P72 | A host that is restored with its old `cluster.toml` (L10), and changes from two folders (NF2) |
| P21, P47, P50 | That a digest differs if memory does; the step that `diff` names; a replay that differs |
| P49, P51, P63 | Days later, and gdb beyond one array; backtraces, times and the page; `--since` and the groups of failures |
| P74, P76 | The bounds of queues, and fair shares; logs and metrics |
| P78, P79 | The dashboard's address, and a removed node; forged messages, and a program that attacks its monitor |
| P80, P82 | An upgrade, and another protocol or version of the rules; installing, systemd, Slurm and running without root |

## Runs since e3333e2

Every run is here, each made once but for the case of NNV2, three at a time, at a load of 30 to 240. A short run does not draw every fault that it names.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| d4bb736 | `--seed 9002 --nodes 3 --seconds 130 --faults power,dry,errors --real-disks --writers 2` | 10 | 74 of 115 | Held (59 checks) |  |
| d4bb736 | `--seed 9000 --nodes 5 --seconds 130 --faults site,wander --site-etcd 3 --writers 2` | 10 | 75 of 111 | Held (58 checks) |  |
| d4bb736 | `--seed 9001 --nodes 4 --seconds 130 --faults admin,changes,restart_after_recover,recover_twice --writers 2` | 15 | 56 of 93 | Held (59 checks) |  |
| d4bb736 | `--seed 9010 --nodes 5 --seconds 150 --faults removals --writers 2 --owning` | 2 | 44 of 70 | **Broke P69 P71** | [NNV1](bugs/NNV1-a-recovered-member-is-deposed-by-old-stamps.md). The cluster stayed down, so most of the audit was not made |
| d4bb736 | `--seed 9011 --nodes 4 --seconds 150 --faults rivals --writers 2 --owning --weights` | 14 | 90 of 137 | Held (58 checks) |  |
| d4bb736 | `--seed 9012 --nodes 3 --seconds 130 --faults full --real-disks --writers 2 --owning` | 6 | 23 of 43 | **Broke P64 P70** | [NNI2](bugs/NNI2-a-full-disk-aborts-jobs-under-way.md): jobs under way were aborted after a minute |
| c237d8c | `--seed 9013 --nodes 9 --seconds 150 --faults waits,two_drains --writers 2 --owning --weights` | 7 | 85 of 130 | Held (59 checks) |  |
| c237d8c | `--seed 9014 --nodes 5 --seconds 150 --faults removals_then_etcd_goes_back,holder_misses_rm,site_goes_back --site-etcd 3 --writers 2 --owning --weights` | 13 | 97 of 133 | **Broke P58 P60 P74** | P58, P60: a holder that was down during `rm` and `purge` served the run alone ([NNI5](bugs/NNI5-a-lone-holder-serves-a-removed-run.md)). P74: a weight went back with etcd ([K63](bugs/K63-undone-by-etcd.md)) |
| c237d8c | `--seed 9015 --nodes 3 --seconds 150 --faults removals,two_recovers --real-disks --writers 2 --owning` | 11 | 60 of 101 | Held (57 checks) | The logs show NNV1 too. The recorder runs `recover` again when most members have lost their disks, which hid it |
| 0e7d689 | `--seed 9003 --nodes 9 --seconds 130 --faults stale,severe --writers 2` | 10 | 52 of 87 | Held (56 checks) |  |
| ad803f7 | `--seed 9016 --nodes 3 --seconds 130 --faults full --real-disks --writers 2 --owning` | 6 | 49 of 85 | Held (55 checks) | The case of 9012, after the second fix of NNI2 |
| ad803f7 | `--seed 9017 --nodes 5 --seconds 130 --faults full,holder_dies_after_rm,holder_returns_after_rm --real-disks --writers 2 --owning` | 5 | 54 of 83 | Held (56 checks) |  |
| ad803f7 | `--seed 9018 --nodes 5 --seconds 150 --faults rivals --writers 2 --owning --weights` | 11 | 68 of 109 | Held (59 checks) |  |
| ad803f7 | `--seed 9019 --nodes 5 --seconds 150 --faults waits,removals_then_disks_go_back --site-etcd 3 --writers 2 --owning` | 6 | 110 of 157 | Held (57 checks) |  |
| ad803f7 | `--seed 9004 --nodes 5 --seconds 130 --faults engine,leads,spill --nested --memory 128M --writers 2` | 22 | 68 of 103 | Held (53 checks) |  |
| ad803f7 | `--seed 9005 --nodes 4 --seconds 130 --faults brief,disks,clocks --retain --writers 2` | 12 | 73 of 109 | Held (54 checks) |  |
| 9d1ea1a | `--seed 9006 --nodes 5 --seconds 170 --faults lasting,wandering --writers 2` | 6 | 218 of 275 | Held (57 checks) |  |
| 9d1ea1a | `--seed 9007 --nodes 3 --seconds 130 --faults site,two_old_disks,kill_all --site-etcd 1 --writers 2` | 13 | 100 of 143 | Held (56 checks) |  |
| 2d0e357 | `--seed 9020 --nodes 9 --seconds 130 --faults power,admin --real-disks --writers 2 --wide` | 21 | 86 of 119 | Held (60 checks) |  |
| 2d0e357 | `--seed 9021 --nodes 4 --seconds 130 --faults wandering,removals_then_disks_go_back --real-disks --writers 2 --owning` | 7 | 55 of 81 | Held (54 checks) |  |
| 2d0e357 | `--seed 9022 --nodes 5 --seconds 130 --faults severe,changes,disks --noise --writers 3 --owning` | 23 | 152 of 206 | Held (62 checks) |  |
| 2d0e357 | `--seed 9023 --nodes 3 --seconds 130 --faults admin,stale,errors --grow-from 1 --writers 2 --wide` | 12 | 47 of 83 | Held (55 checks) |  |
| 838bb2c | `--seed 9026 --nodes 5 --seconds 150 --faults removals_then_etcd_goes_back --writers 2 --owning` | 9 | 106 of 152 | Held (56 checks) | The fault of 9010, after the fix of NNV1 |
| 838bb2c | `--seed 9024 --nodes 9 --seconds 130 --faults rivals,holder_dies_after_rm --writers 2 --owning` | 12 | 29 of 52 | Held (55 checks) |  |
| 838bb2c | `--seed 9025 --nodes 5 --seconds 130 --faults spill,full_disks_and_a_restart,leads --real-disks --memory 96M --heavy --writers 2` | 5 | 27 of 41 | Held (52 checks) |  |
| 838bb2c | `--seed 9027 --nodes 4 --seconds 130 --faults full,waits --real-disks --writers 2 --owning` | 4 | 22 of 37 | Held (50 checks) |  |
| 88665d7 | `--seed 9030 --nodes 9 --seconds 120 --faults removals,site --site-etcd 3 --writers 2 --owning` | 10 | 62 of 93 | Held (56 checks) |  |
| 88665d7 | `--seed 9031 --nodes 3 --seconds 130 --faults removals,two_recovers,power --real-disks --writers 2 --owning` | 14 | 89 of 128 | Held (57 checks) |  |
| 88665d7 | `--seed 9032 --nodes 5 --seconds 130 --faults wandering,two_recovers,missed_rm --real-disks --writers 2 --weights` | 8 | 50 of 65 | Held (54 checks) |  |
| 88665d7 | `--seed 9033 --nodes 4 --seconds 130 --faults admin,rivals,stale --writers 2 --owning` | 10 | 22 of 41 | Held (54 checks) |  |
| 88665d7 | `--seed 9034 --nodes 5 --seconds 130 --faults all --noise --writers 3 --owning --wide` | 16 | 64 of 101 | Held (56 checks) |  |
| 88665d7 | `--seed 9035 --nodes 9 --seconds 110 --faults wandering,removals_then_etcd_goes_back --writers 2` | 6 | 74 of 103 | Held (55 checks) |  |
| d717f7b | `--seed 9036 --nodes 5 --seconds 110 --faults clocks,errors,engine --retain --nested --memory 128M --writers 2` | 13 | 71 of 106 | Held (55 checks) |  |
| 63fe555 | `--seed 9037 --nodes 3 --seconds 110 --faults full,dry,holder_misses_rm --real-disks --writers 2 --owning` | 5 | 56 of 96 | Held (57 checks) |  |
| 63fe555 | `--seed 9038 --nodes 4 --seconds 110 --faults site,removals_then_etcd_goes_back --site-etcd 1 --writers 2 --weights` | 11 | 122 of 170 | **Broke P74** | [K63](bugs/K63-undone-by-etcd.md): a weight was lost when etcd was emptied, and went back with its files |
| 129ef1e | `--seed 9039 --nodes 9 --seconds 100 --faults log_replica_stays_away,leads,kill_all --site-etcd 3 --writers 2 --owning` | 4 | 72 of 114 | Held (60 checks) |  |
| 3f24ead | `--seed 9040 --nodes 5 --seconds 110 --faults severe,leads,disks --writers 3 --owning --wide` | 11 | 109 of 159 | **Broke P39** | [NNV2](bugs/NNV2-a-node-hangs-up-on-a-new-client.md): one fetch of 295 from a lone holder |
| 79539b3 | `--seed 9041 --nodes 4 --seconds 120 --faults dry,power,two_drains --real-disks --writers 2 --owning --weights` | 14 | 110 of 148 | Held (60 checks) |  |
| 79539b3 | `--seed 9042 --nodes 5 --seconds 120 --faults engine,spill,leads --nested --heavy --memory 96M --writers 2` | 24 | 89 of 121 | Held (58 checks) |  |
| e55a20e | `--seed 9043 --nodes 9 --seconds 70 --faults removals_then_etcd_goes_back,leads,disks --writers 2 --owning` | 6 | 56 of 87 | Held (57 checks) |  |
| e55a20e | `--seed 9044 --nodes 3 --seconds 80 --faults stale,changes,brief --writers 2 --owning` | 8 | 32 of 52 | Held (54 checks) |  |
| e55a20e | `--seed 9045 --nodes 5 --seconds 70 --faults site,wander --site-etcd 3 --writers 2 --owning` | 7 | 79 of 104 | Held (55 checks) |  |
| 36eeb06 | `--seed 9046 --nodes 4 --seconds 35 --faults missed_rm --writers 2 --owning` | 9 | 51 of 79 | **Broke P58 P60** | What is left of [NNI5](bugs/NNI5-a-lone-holder-serves-a-removed-run.md): a holder that was down during `rm`, and once a `purge`, served the run alone. No record was made after the fix of NNV2 |
| 362faa2 | `--seed 9040 --nodes 5 --seconds 110 --faults severe,leads,disks --writers 3 --owning --wide` | 11 | 84 of 127 | Held (59 checks) | The case of NNV2, after its fix. Made by the author of that fix, as was the next |
| 362faa2 | `--seed 9100 --nodes 4 --seconds 100 --faults admin,brief,engine --writers 2 --owning` | 12 | 62 of 92 | Held (55 checks) | |

That is 45 records, 63,877 commands, 3,274 acknowledged runs and 471 faults.

New in these runs are the faults of [ordeals.py](../tests/outside_check/ordeals.py), `--owning` and `--weights`; checks of P15 (frees, statics and files), P74 (a weight is kept) and P76 (a dead node is not `up`);
and more demands of P13, P34, P58, P59, P60 and P72. The allowance for a job that begins while fewer than three disks have room now covers `full` as well as `dry`. No other was added.
`doctor.py` falsified one event for each check, and for each new part of one, in the records of seeds 9000 to 9002, 9006, 9011, 9013 to 9015, 9022 and 9036. All 74 complained.

## Runs since cb8a028

Every run is here, each made once, with the verdict that it got then. Three ran at a time, on a host of 32 cores that other work kept at a load of 50 to 130.
Most runs that were not acknowledged were cancelled, never fetched, or references on one node.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| cb8a028 | `--seed 8000 --nodes 3 --seconds 150 --faults old_disks_and_lagging_member,changes,severe,two_old_disks --noise --writers 2` | 19 | 60 of 95 | Held (54 checks) | The recorder as it came. |
| cb8a028 | `--seed 8001 --nodes 5 --seconds 180 --faults all --noise --writers 3` | 16 | 149 of 211 | Held (60 checks) | The recorder as it came. |
| cb8a028 | `--seed 8002 --nodes 9 --seconds 180 --faults severe,changes,disks --noise --writers 3` | 26 | 130 of 190 | Held (56 checks) | The recorder as it came. |
| cb8a028 | `--seed 8003 --nodes 4 --seconds 180 --faults severe,changes,disks,leads --noise --writers 3` | 22 | 135 of 190 | Held (57 checks) | The recorder as it came. |
| cb8a028 | `--seed 8004 --nodes 5 --seconds 150 --faults spill,leads,kill --memory 64M --heavy --writers 2` | 36 | 45 of 73 | **Broke P66** | The recorder as it came. A replay took 82 s across a flipped spill file. By the logs its lead was lost three times, and the last try took 41 s. See [below](#the-second-reading) |
| cb8a028 | `--seed 8010 --nodes 3 --seconds 120 --faults power,dry --real-disks --writers 2` | 9 | 65 of 97 | **Broke P70** | New jobs were aborted while one of three disks was full, with a message that named no command: [NNI2](bugs/NNI2-a-full-disk-aborts-jobs-under-way.md) |
| cb8a028 | `--seed 8011 --nodes 5 --seconds 150 --faults site,kill --site-etcd 3 --writers 2` | 14 | 84 of 133 | Held (55 checks) |  |
| cb8a028 | `--seed 8012 --nodes 4 --seconds 120 --faults clocks,errors,engine --retain --nested --memory 128M --writers 2` | 13 | 61 of 95 | **Broke P77** | **Checker at fault**: users "changed" the retention to what it already was |
| cb8a028 | `--seed 8013 --nodes 5 --seconds 180 --faults admin,ancient_disk --grow-from 1 --writers 2` | 19 | 104 of 160 | Held (59 checks) |  |
| cb8a028 | `--seed 8014 --nodes 5 --seconds 200 --faults stale --writers 2` | 2 | 3 of 6 | **Broke P69 P71** | [NC1](bugs/NC1-restart-after-recover.md) |
| cb8a028 | `--seed 8015 --nodes 5 --seconds 120 --faults dry_disks,power --real-disks --writers 3` | 12 | 126 of 178 | **Broke P67** | [NNB1](bugs/NNB1-one-failed-read-at-the-start.md) |
| cb8a028 | `--seed 8016 --nodes 4 --seconds 180 --faults admin,power_cut_amid_a_change --real-disks --writers 2` | 20 | 181 of 237 | Held (59 checks) |  |
| cb8a028 | `--seed 8017 --nodes 3 --seconds 180 --faults stale --grow-from 2 --writers 2` | 11 | 86 of 133 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md), with four nodes |
| cb8a028 | `--seed 8018 --nodes 3 --seconds 150 --faults site,two_old_disks,kill_all --site-etcd 1 --writers 2` | 11 | 54 of 86 | Held (56 checks) |  |
| cb8a028 | `--seed 8019 --nodes 9 --seconds 180 --faults stale,admin --writers 2` | 8 | 14 of 30 | **Broke P69 P71** | [NC1](bugs/NC1-restart-after-recover.md) |
| cb8a028 | `--seed 8020 --nodes 5 --seconds 150 --faults errors,clocks,dry --real-disks --retain --writers 3` | 1 | 180 of 231 | **Broke P69** | [NNB2](bugs/NNB2-torn-log-hangs-etcd.md), by its signs |
| 253518c | `--seed 8021 --nodes 5 --seconds 150 --faults engine,leads,spill --nested --heavy --memory 96M --writers 1` | 29 | 11 of 22 | **Broke P41 P66** | **Checker at fault** in P41: it asked each holder of the results for an export, though the program has three holders of its own. P66: a replay took 64 s amid 16 faults. See [below](#the-second-reading) |
| 253518c | `--seed 8022 --nodes 9 --seconds 150 --faults site,replace,change_with_a_node_down,ancient_disk --site-etcd 3 --writers 2` | 4 | 96 of 136 | **Broke P40** | [NNB3](bugs/NNB3-forgotten-purge-is-short-for-good.md) |
| 253518c | `--seed 8023 --nodes 5 --seconds 200 --faults ancient_disk,log_back_in_place,old_disk_after_missed_change,swapped_disks,recover_twice --writers 2` | 12 | 50 of 74 | **Broke P41** | P41 by that same check; traced [below](#the-second-reading) |
| 253518c | `--seed 8024 --nodes 5 --seconds 180 --faults wandering --real-disks --writers 2` | 7 | 100 of 127 | Held (51 checks) |  |
| 253518c | `--seed 8025 --nodes 3 --seconds 180 --faults wandering --writers 2` | 9 | 40 of 58 | Held (50 checks) |  |
| 253518c | `--seed 8026 --nodes 4 --seconds 180 --faults wandering --real-disks --writers 2` | 8 | 37 of 56 | **Broke P41** | As 8023 |
| 253518c | `--seed 8027 --nodes 9 --seconds 180 --faults wandering --writers 2` | 7 | 120 of 162 | Held (53 checks) |  |
| 486d805 | `--seed 8028 --nodes 4 --seconds 150 --faults dry,errors --real-disks --writers 2` | 10 | 152 of 198 | **Broke P67** | [NNI1](bugs/NNI1-a-node-that-starts-on-a-failing-disk-exits.md) |
| 253518c | `--seed 8029 --nodes 5 --seconds 120 --faults dry_disks_then_power_cut --real-disks --writers 2` | 6 | 79 of 110 | **Broke P41** | **Checker at fault** in P41: it asked each holder of the results for an export, though the program has three holders of its own. [NNB2](bugs/NNB2-torn-log-hangs-etcd.md) showed too: the hung etcd was ended by hand, for its stack |
| 253518c | `--seed 8030 --nodes 5 --seconds 120 --faults dry_disks --real-disks --writers 2` | 2 | 84 of 128 | **Broke P69** | [NNB2](bugs/NNB2-torn-log-hangs-etcd.md), by its signs |
| 253518c | `--seed 8031 --nodes 5 --seconds 30 --faults kill,pause --writers 3` | 9 | 41 of 65 | **Broke P41** | **Checker at fault** in P41: it asked each holder of the results for an export, though the program has three holders of its own. The vaults showed that |
| 253518c | `--seed 8032 --nodes 5 --seconds 60 --faults dry_disks_then_power_cut --real-disks --writers 3` | 5 | 52 of 83 | **Broke P41** | As 8023 |
| 486d805 | `--seed 8033 --nodes 5 --seconds 150 --faults site,clocks,kill --site-etcd 3 --retain --writers 3` | 15 | 156 of 227 | Held (59 checks) |  |
| 486d805 | `--seed 8034 --nodes 4 --seconds 150 --faults engine,cut_lead_then_kill_it,kill --nested --memory 128M --writers 1` | 23 | 19 of 30 | Held (51 checks) |  |
| 486d805 | `--seed 8035 --nodes 3 --seconds 150 --faults admin,errors --grow-from 1 --writers 2` | 18 | 65 of 106 | **Broke P67** | As 8028 |
| 486d805 | `--seed 8036 --nodes 5 --seconds 150 --faults errors,clocks,power --real-disks --retain --writers 2` | 15 | 97 of 135 | Held (60 checks) |  |
| 6336ea1 | `--seed 8037 --nodes 9 --seconds 150 --faults power,admin --real-disks --writers 2` | 18 | 93 of 125 | Held (58 checks) |  |
| 6336ea1 | `--seed 8038 --nodes 5 --seconds 150 --faults wander,site_goes_back,site_goes_back_with_holders_down --site-etcd 3 --writers 2` | 11 | 95 of 137 | Held (58 checks) |  |
| 6336ea1 | `--seed 8039 --nodes 3 --seconds 150 --faults brief,leads,disks,clocks --retain --writers 3` | 12 | 52 of 84 | Held (55 checks) |  |
| 6336ea1 | `--seed 8041 --nodes 5 --seconds 170 --faults lasting,crawl,stop_sandboxes --writers 2` | 8 | 120 of 163 | Held (58 checks) |  |
| 6336ea1 | `--seed 8042 --nodes 5 --seconds 150 --faults severe,changes,disks,admin --noise --writers 3` | 23 | 64 of 99 | Held (57 checks) |  |
| 6336ea1 | `--seed 8043 --nodes 4 --seconds 150 --faults ancient_disk,log_back_in_place,old_disk_after_missed_change,recover_twice,wander_and_recover --grow-from 1 --writers 2` | 13 | 48 of 83 | Held (59 checks) |  |
| 1eed117 | `--seed 8044 --nodes 5 --seconds 130 --faults engine,leads,spill --nested --memory 128M --writers 2` | 23 | 61 of 104 | **Broke P30** | [NNB4](bugs/NNB4-holder-calls-a-run-unacknowledged.md) |
| draft | `--seed 8045 --nodes 5 --seconds 150 --faults restart_after_recover,paused_members_outlive_recover,wander_and_recover,recover_twice --writers 2` | 6 | 0 of 62 | **Broke P55 P64 P65** | **Void**: a copy of a half-finished build, whose compiler and nodes had different rules, so every job was refused |
| draft | `--seed 8046 --nodes 4 --seconds 150 --faults restart_after_recover,paused_members_outlive_recover,admin,old_disk_after_recover --writers 2` | 15 | 0 of 206 | **Broke P55 P64 P65 P70** | **Void**, as 8045 |
| 1eed117 | `--seed 8047 --nodes 3 --seconds 130 --faults power,errors,two_old_disks --real-disks --writers 3` | 12 | 103 of 146 | Held (59 checks) |  |
| 98980b9 | `--seed 8048 --nodes 5 --seconds 150 --faults restart_after_recover,paused_members_outlive_recover,wander_and_recover,recover_twice --writers 2` | 5 | 23 of 36 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md), by its signs |
| 98980b9 | `--seed 8049 --nodes 4 --seconds 150 --faults restart_after_recover,paused_members_outlive_recover,admin,old_disk_after_recover --writers 2` | 5 | 36 of 59 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md), by its signs |
| 98980b9 | `--seed 8050 --nodes 5 --seconds 120 --faults dry,power --real-disks --writers 2` | 13 | 132 of 169 | Held (58 checks) |  |
| 98980b9 | `--seed 8051 --nodes 3 --seconds 130 --faults site,two_old_disks --site-etcd 3 --writers 2` | 12 | 71 of 108 | Held (59 checks) |  |
| 98980b9 | `--seed 8052 --nodes 9 --seconds 120 --faults stale,severe --writers 2` | 2 | 3 of 10 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md), by its signs |
| 5c6837c | `--seed 8053 --nodes 5 --seconds 110 --faults brief,leads,engine,disks --nested --memory 128M --writers 3` | 15 | 115 of 162 | Held (57 checks) |  |
| 5c6837c | `--seed 8054 --nodes 3 --seconds 110 --faults stale,old_disks_and_lagging_member --writers 2` | 8 | 20 of 39 | Held (51 checks) |  |
| 5c6837c | `--seed 8055 --nodes 5 --seconds 60 --faults restart_after_recover,paused_members_outlive_recover --writers 2` | 7 | 22 of 39 | Held (52 checks) | The fault of NC1, after its fix |
| 5c6837c | `--seed 8056 --nodes 5 --seconds 60 --faults dry --real-disks --writers 2` | 6 | 55 of 78 | Held (53 checks) | The fault of NNB2, after its fix |
| 874e370 | `--seed 8100 --nodes 9 --seconds 130 --faults site,replace,change_with_a_node_down,ancient_disk --site-etcd 3 --writers 2` | 11 | 52 of 74 | Held (58 checks) |  |
| 874e370 | `--seed 8101 --nodes 5 --seconds 150 --faults wandering,restart_after_recover,paused_members_outlive_recover --real-disks --writers 2` | 8 | 48 of 78 | Held (51 checks) |  |
| 874e370 | `--seed 8102 --nodes 3 --seconds 130 --faults site,two_old_disks,kill_all --site-etcd 1 --writers 2` | 12 | 46 of 71 | Held (52 checks) |  |
| 874e370 | `--seed 8103 --nodes 4 --seconds 150 --faults wandering,restart_after_recover --writers 2` | 8 | 28 of 49 | Held (50 checks) |  |
| 874e370 | `--seed 8104 --nodes 9 --seconds 150 --faults wandering,restart_after_recover,paused_members_outlive_recover --writers 2 --wide` | 7 | 45 of 66 | Held (50 checks) |  |
| 874e370 | `--seed 8105 --nodes 5 --seconds 130 --faults site,wander --site-etcd 3 --writers 3 --wide` | 10 | 70 of 105 | Held (56 checks) |  |
| 874e370 | `--seed 8106 --nodes 5 --seconds 150 --faults engine,leads,spill --nested --heavy --memory 96M --writers 1 --wide` | 27 | 7 of 14 | Held (43 checks) | The arguments of 8021 |
| 874e370 | `--seed 8107 --nodes 3 --seconds 150 --faults wandering,stale --real-disks --writers 2 --wide` | 11 | 26 of 44 | Held (47 checks) |  |
| 874e370 | `--seed 8108 --nodes 9 --seconds 130 --faults stale,severe --writers 2 --wide` | 9 | 28 of 48 | **Broke P41 P68** | **Checker at fault** in P41: it asked for exports while no node could reach another. The vaults had three copies of every file. P68: [NNI4](bugs/NNI4-an-export-crawls-amid-a-partition.md), with 90 inputs |
| 874e370 | `--seed 8109 --nodes 4 --seconds 130 --faults dry,errors,power --real-disks --writers 2 --wide` | 11 | 49 of 67 | Held (55 checks) |  |
| 874e370 | `--seed 8110 --nodes 5 --seconds 130 --faults site,clocks --site-etcd 3 --retain --writers 2 --wide` | 11 | 59 of 91 | Held (56 checks) |  |
| 874e370 | `--seed 8111 --nodes 4 --seconds 130 --faults admin,restart_after_recover,severe --writers 2 --wide` | 11 | 44 of 70 | Held (51 checks) |  |
| e3ad430 | `--seed 8112 --nodes 9 --seconds 150 --faults site,wander --site-etcd 3 --writers 2 --wide` | 11 | 63 of 95 | **Broke P41** | **Checker at fault** in P41: it asked for exports while no node could reach another. The vaults had three copies of every file but trails |
| e3ad430 | `--seed 8113 --nodes 5 --seconds 150 --faults wandering --writers 3 --wide` | 7 | 78 of 104 | **Broke P41 P68** | [NNI4](bugs/NNI4-an-export-crawls-amid-a-partition.md): one export had not ended after 240 s. That also counts against P41; the vaults had three copies of every file but trails |
| e3ad430 | `--seed 8114 --nodes 3 --seconds 150 --faults site,wander --site-etcd 3 --writers 2 --wide` | 11 | 54 of 81 | Held (55 checks) |  |
| e3ad430 | `--seed 8115 --nodes 5 --seconds 130 --faults disks,severe,changes --noise --writers 3 --wide` | 18 | 66 of 100 | Held (54 checks) |  |
| e3ad430 | `--seed 8116 --nodes 9 --seconds 150 --faults wandering,stale --real-disks --writers 2 --wide` | 7 | 26 of 42 | **Broke P41** | As 8112 |
| e3ad430 | `--seed 8117 --nodes 4 --seconds 150 --faults site,replace,kill_all --site-etcd 1 --writers 2 --wide` | 13 | 52 of 79 | Held (55 checks) |  |
| e3ad430 | `--seed 8122 --nodes 9 --seconds 150 --faults site,change_with_a_node_down,ancient_disk --site-etcd 3 --writers 2 --wide` | 13 | 56 of 88 | **Broke P41** | As 8112 |
| e3ad430 | `--seed 8124 --nodes 9 --seconds 60 --faults site,ancient_disk --site-etcd 3 --writers 2 --wide` | 7 | 36 of 56 | Held (51 checks) | The first with the check of exports as it is now |
| a4e550c | `--seed 8035 --nodes 3 --seconds 150 --faults admin,errors --grow-from 1 --writers 2` | 18 | 49 of 82 | Held (58 checks) | The case of NNI1, after its fix |
| a4e550c | `--seed 8118 --nodes 5 --seconds 130 --faults restart_after_recover,paused_members_outlive_recover,wander_and_recover,recover_twice --writers 2 --wide` | 6 | 18 of 35 | Held (48 checks) |  |
| a4e550c | `--seed 8119 --nodes 9 --seconds 110 --faults engine,leads,brief --nested --memory 128M --writers 2 --wide` | 13 | 42 of 61 | Held (50 checks) |  |
| a4e550c | `--seed 8120 --nodes 3 --seconds 130 --faults stale,admin --grow-from 2 --writers 2 --wide` | 15 | 62 of 102 | Held (56 checks) |  |
| a4e550c | `--seed 8121 --nodes 5 --seconds 130 --faults spill --memory 64M --heavy --writers 2` | 91 | 50 of 80 | **Broke P66** | The sizes of 8004, with no kills of leads. One job took 82 s amid 63 damaged spill files, five of them cuts on its lead: [NNI3](bugs/NNI3-a-leads-damaged-spill-stalls-its-job.md), by its signs |
| a4e550c | `--seed 8123 --nodes 4 --seconds 130 --faults wandering --real-disks --writers 2 --wide` | 6 | 25 of 44 | Held (48 checks) |  |
| a4e550c | `--seed 8125 --nodes 4 --seconds 110 --faults errors,dry --real-disks --writers 2 --wide` | 8 | 87 of 119 | Held (55 checks) | The faults of 8028, after the fix of NNI1 |
| c401c62 | `--seed 8010 --nodes 3 --seconds 120 --faults power,dry --real-disks --writers 2` | 10 | 67 of 96 | Held (58 checks) | The case of NNI2, after its fix |
| c401c62 | `--seed 8121 --nodes 5 --seconds 130 --faults spill --memory 64M --heavy --writers 2` | 77 | 68 of 106 | Held (54 checks) | The same again, after the fix of NNI3 |
| c401c62 | `--seed 8126 --nodes 9 --seconds 110 --faults site,wander --site-etcd 3 --writers 2 --wide` | 10 | 84 of 117 | Held (58 checks) |  |
| c401c62 | `--seed 8127 --nodes 5 --seconds 110 --faults wandering,restart_after_recover --writers 2 --wide` | 6 | 27 of 42 | **Broke P39 P58** | P58: [NNI5](bugs/NNI5-a-lone-holder-serves-a-removed-run.md). **Checker at fault** in P39: it asked the survivor for two runs that had since moved to other nodes, as `wait` had said 7 s before. It now asks anew who holds what; nobody else has checked that change |
| c401c62 | `--seed 8129 --nodes 5 --seconds 100 --faults severe,disks,leads --writers 2 --wide` | 11 | 93 of 132 | Held (55 checks) |  |
| c401c62 | `--seed 8130 --nodes 4 --seconds 100 --faults site,kill_all --site-etcd 1 --writers 3 --wide` | 11 | 87 of 126 | Held (54 checks) |  |
| c401c62 | `--seed 8131 --nodes 5 --seconds 20 --faults leads,disks --writers 2 --wide` | 4 | 21 of 34 | Held (44 checks) | A short trial of that change |

That is 85 records, 90,063 commands, 5,502 acknowledged runs and 1141 faults. From seed 8100 on, four to seven ran at a time, at a load of 140 to 220.

Besides:

- Seed 8128 at c401c62 (`--nodes 4 --faults site,two_old_disks,recover --site-etcd 1`) is **void**: the recorder failed, since `recover` cannot be used with a site's etcd.
- `doctor.py` falsified one event for each check, in the records of seeds 8033, 8001, 8004, 8016, 8028, 8000 and 8003. All 65 checks complained.
- `home.py 8040 100` at 486d805: 15 power cuts, 173 runs kept, and none of 2,026 trials failed.
- Five nodes were upgraded from cb8a028 one at a time, by hand. To 486d805, a job in flight finished, and an old run was fetched and replayed. To 6336ea1, whose rules are of version 10,
  the old run was fetched but its replay was refused, and the job in flight ended `refused`. While the cluster was half upgraded it refused programs of both versions.

Still missing: forged requests, programs that use large libraries, other processors, and jobs of the brief's size.

## The second reading

Someone who wrote neither Tine nor the recorder held its allowances, and the records that were blamed on it, against the promises and the documents of 04c87ab.

| What | Finding |
|---|---|
| A node may exit if it starts on a disk that gives EIO (8028, 8035) | **Not allowed.** promises.md: "No node ends by itself". operations.md: "Mend the disk or the network; nothing else is needed". The allowance is out: [NNI1](bugs/NNI1-a-node-that-starts-on-a-failing-disk-exits.md) |
| Jobs may abort while fewer than three disks have room (8010) | **Allowed only in part.** operations.md lets *new* jobs fail, "with a message that names the command". The allowance covered running jobs too, and the message named none. It is narrowed: [NNI2](bugs/NNI2-a-full-disk-aborts-jobs-under-way.md) |
| Users "changed" the retention (8012) | **P77 held.** They asked for the value that it had, and were shown it. With another value they are refused |
| A holder of a run's results could not export it alone (8021, 8023, 8026, 8029, 8031, 8032) | **P41 held.** The contract puts the program, inputs, log and results *each* on three disks, and not on the same three. In all 52 such exports the node could export no run at all, as when it lacks the program, or the job had an input or another run's log. The vaults of 8026, 8031 and 8032 have three whole copies of every file of the runs that were asked for, but for trails, which stay on their lead. 8023 kept no vaults: there just three nodes could export, and 24 of 24 exports worked with two disks gone |
| The check that replaced that one | It no longer counted the copies of programs and inputs. So runs are now also exported with etcd away and two nodes cut off, for six pairs. Until 2ce0000 that step left every node alone, first by design and then by a wrong rule, and so asked for more than is promised |

**The two slow replays.** P66 compares a node that half works with a dead one. The judge charges a damaged spill file with the whole time of each command that met it, whatever else fell.

- In 8021 the replay had ten leads in 57 s, as nodes were killed or paused 12 times. The last took 8 s. None of the three damaged files was on the node that led it then, and the first went with a kill 5 s later.
- In 8004 it had four leads. A bit was flipped in the spill file of the first, and of the last, which took 41 s beside another job of that size. Such a job took 19 to 26 s there. Kills account for the first 40 s. The logs do not say whether either bit was read.
- So each fault was tried alone, twice, on that replay at 874e370. With none it took 11 and 12 s. With a bit flipped on the lead, 10 and 13 s; with a worker's file cut, 15 and 14 s; with a worker killed, 17 and 16 s; with the lead killed, 14 and 18 s.
  With the lead's file cut it took 25 and 27 s. That is [NNI3](bugs/NNI3-a-leads-damaged-spill-stalls-its-job.md), and it may be part of 8004. After its fix, six jobs whose lead's file was cut took 8 to 10 s.

The judge's limit stays. So a record with `spill`, `leads` and `--heavy` can still break P66 by its kills alone, on a loaded host.

## Before cb8a028

These additions were kept outside the repository, and are lost. Most have been written again.

No check was loosened, and no procedure of the recorder had to change for the new rules.

| Name | What happens | Behind |
|---|---|---|
| `stale` | A paused member's log is overwritten in place, and it wakes with those that lag. Or a node misses an `add`, which is killed if it still waits; then one disk goes back and all restart | L3, L2 |
| `errors` | Syncs or reads give EIO for a while on one or two nodes, with or without a restart. No page is lost, so L13's hole is not made | L13, L14 |
| `engine` | The lead of a long job that spills is cut off. Sandboxes are killed, or stopped for good. A node runs a twentieth of the time | H1, W1, H6, H26 |
| `admin` | A node is replaced, living or dead. A member's etcd is killed again and again | H19, H14 |
| `mishaps` | All nodes are killed amid a `drain` or `resume`. Paused members outlive `recover`, and wake while the others are down. Two nodes get each other's disks | H16, L7, K18 |
| `--taken-ids` | Two users draw the same id for different jobs. P57 now also demands that they get different ids | L18 |

`new` is the first four families. Still missing: power cuts, a site's etcd, clusters of one or two nodes, wrong clocks, forged requests, and programs that use large libraries.

Every run is here, each made once. About three ran at a time, on a host of 32 cores that other work kept at a load of 30 to 160, so times say little.
Seeds 31, 10 and 21 have the arguments that broke promises at 04c87ab. Most runs that were not acknowledged were cancelled, never fetched, or references on one node.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| 229bc6e | `--seed 10 --nodes 7 --seconds 200 --faults old_disk_after_recover,old_minority,two_old_disks --writers 3` | 13 | 289 of 381 | Held (58 checks) |  |
| 229bc6e | `--seed 101 --nodes 4 --seconds 180 --faults changes,severe,disks --noise --writers 3` | 19 | 91 of 143 | Held (58 checks) |  |
| 229bc6e | `--seed 31 --nodes 3 --seconds 150 --faults old_disks_and_lagging_member,kill --writers 2` | 14 | 88 of 135 | Held (53 checks) |  |
| f18150a | `--seed 102 --nodes 5 --seconds 200 --faults stale,errors,admin --taken-ids --writers 2` | 16 | 355 of 429 | Held (59 checks) |  |
| f18150a | `--seed 103 --nodes 5 --seconds 180 --faults engine,spill,leads --memory 96M --heavy --writers 2` | 35 | 64 of 100 | Held (59 checks) |  |
| f18150a | `--seed 104 --nodes 3 --seconds 200 --faults stale,errors,replace,recover --taken-ids --writers 2` | 15 | 317 of 387 | Held (59 checks) |  |
| f18150a | `--seed 21 --nodes 5 --seconds 200 --faults empty_beside_slow_member --writers 2` | 11 | 158 of 226 | Held (55 checks) |  |
| 2b36fc5 | `--seed 105 --nodes 9 --seconds 200 --faults severe,changes,log_back_in_place,replace --noise --taken-ids --writers 3` | 21 | 343 of 426 | Held (59 checks) |  |
| 2b36fc5 | `--seed 106 --nodes 5 --seconds 200 --faults changes,recover,two_old_disks,two_empty_disks,old_minority --noise --writers 3` | 21 | 143 of 204 | Held (58 checks) |  |
| 2b36fc5 | `--seed 107 --nodes 4 --seconds 180 --faults new,leads --taken-ids --memory 128M --writers 3` | 21 | 288 of 358 | Held (57 checks) |  |
| 76cbc53 | `--seed 108 --nodes 5 --seconds 240 --faults lasting --writers 3` | 6 | 317 of 411 | Held (57 checks) |  |
| 76cbc53 | `--seed 109 --nodes 9 --seconds 180 --faults leads,brief,engine,errors --writers 3 --memory 128M --slots 2` | 37 | 210 of 285 | Held (57 checks) |  |
| 76cbc53 | `--seed 110 --nodes 3 --seconds 180 --faults changes,severe,two_old_disks --noise --taken-ids --writers 3` | 25 | 175 of 237 | Held (57 checks) |  |
| 1ec5202 | `--seed 111 --nodes 4 --seconds 200 --faults stale,admin,errors,recover --noise --taken-ids --writers 3` | 32 | 289 of 372 | Held (59 checks) |  |
| 2dd571b | `--seed 117 --nodes 5 --seconds 200 --faults mishaps --taken-ids --writers 2` | 2 | 20 of 37 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md). The cluster stayed down, so five `run`s never ended, and most of the audit was not made |
| 2dd571b | `--seed 118 --nodes 9 --seconds 200 --faults mishaps,replace --noise --writers 3` | 20 | 50 of 84 | **Broke P68 P69** | NC1 again |
| 2dd571b | `--seed 112 --nodes 5 --seconds 200 --faults engine,spill,leads,kill --memory 64M --heavy --writers 3` | 38 | 89 of 153 | Held (58 checks) |  |
| 2dd571b | `--seed 113 --nodes 3 --seconds 200 --faults stale,admin,errors,old_disks_and_lagging_member --noise --writers 2` | 23 | 151 of 206 | Held (59 checks) |  |
| 2dd571b | `--seed 114 --nodes 9 --seconds 200 --faults disks,severe,stale,admin --noise --writers 3` | 23 | 361 of 439 | Held (60 checks) |  |
| 2dd571b | `--seed 115 --nodes 5 --seconds 200 --faults recover,old_disk_after_recover,replace,drain,errors --noise --taken-ids --writers 3` | 27 | 325 of 395 | Held (61 checks) |  |
| 2dd571b | `--seed 119 --nodes 5 --seconds 150 --faults outlive_recover_and_recover_again,swapped_disks,kill_all_amid_a_change --taken-ids --writers 2` | 12 | 161 of 217 | Held (57 checks) | The fault of NC1, and then a second `recover`, as the nodes advise. It does not clear NC1; nothing was lost that way |
| 93ccf03 | `--seed 120 --nodes 4 --seconds 130 --faults brief,leads,engine --memory 96M --heavy --writers 3` | 19 | 170 of 231 | Held (54 checks) |  |
| 93ccf03 | `--seed 121 --nodes 5 --seconds 130 --faults all,new --taken-ids --writers 3` | 13 | 297 of 382 | Held (58 checks) |  |
| 46d7944 | `--seed 122 --nodes 3 --seconds 110 --faults old_disks_and_lagging_member,stale,errors,kill --taken-ids --writers 2` | 10 | 111 of 165 | Held (57 checks) |  |
| 46d7944 | `--seed 123 --nodes 9 --seconds 110 --faults severe,disks,errors,replace --taken-ids --writers 3` | 7 | 187 of 252 | Held (55 checks) |  |
| 46d7944 | `--seed 124 --nodes 5 --seconds 110 --faults errors,flip_vault,leads,brief --taken-ids --writers 3` | 13 | 321 of 392 | Held (57 checks) |  |
| 76b2526 | `--seed 7341 --nodes 4 --seconds 170 --faults changes,severe,two_old_disks,admin --noise --taken-ids --writers 3` | 16 | 160 of 223 | Held (57 checks) |  |
| 76b2526 | `--seed 7342 --nodes 9 --seconds 170 --faults severe,disks,log_back_in_place,replace --noise --taken-ids --writers 3` | 19 | 238 of 308 | Held (58 checks) |  |
| 76b2526 | `--seed 7343 --nodes 3 --seconds 150 --faults old_disks_and_lagging_member,stale,errors,kill --taken-ids --writers 2` | 12 | 276 of 341 | Held (58 checks) |  |
| 76b2526 | `--seed 7344 --nodes 5 --seconds 170 --faults engine,spill,leads --memory 96M --heavy --writers 2` | 32 | 192 of 241 | Held (58 checks) |  |
| 29c6648 | `--seed 7411 --nodes 4 --seconds 110 --faults replace,recover,two_old_disks --taken-ids --writers 2` | 7 | 116 of 161 | Held (54 checks) |  |
| 29c6648 | `--seed 7412 --nodes 5 --seconds 110 --faults replace,changes,kill --taken-ids --writers 2` | 14 | 313 of 384 | Held (56 checks) |  |
| f9a9a26 | `--seed 7411 --nodes 4 --seconds 110 --faults replace,changes,two_old_disks,kill --taken-ids --writers 2` | 10 | 185 of 233 | Held (55 checks) |  |
| 04c87ab | `--seed 100 --nodes 5 --seconds 100 --faults log_back_in_place,stop_a_sandbox --taken-ids --writers 2` | 4 | 227 of 285 | **Broke P1 P2 P3 P4 P7 P10 P11 P12 P13 P14 P16 P17 P18 P20 P26 P35 P36 P37 P45 P46 P47 P53 P57 P62 P69 P77** | A control, on the old commit: the additions can fail. The wrong answers follow taken ids (L18), and the cluster stuck after a log went back. Not traced one by one |

Without the control, that is 33 records, 62,680 commands, 6,850 acknowledged runs and 603 faults.

## The summary for 0.5.0

At 0686e670, on one host, no answer was wrong and no acknowledged run was lost.

| Check | Faults | Load | Verdict |
|---|---|---|---|
| The checker, two seeds, nine nodes | 130 | 1,405 jobs | All held |
| The recorder: bulk data and trees of forks | 28 | 148 runs | Held |
| Lists, preemption, outsiders and backups | 15 | 102 runs | Held |
| Nights and power cuts | 9 | 301 runs | P72 failed, by the recorder's mistake: it added a node with no rack, which was rightly refused |
| A lost rack, and power cuts of all nodes | 3 | 62 runs | Held |
| Upgrades from 0.4.0 and back, with bulk data, amid other faults | 21 | 182 runs | Held |
| Upgrades, with lists and nights | 18 | 177 runs | **P41's check failed** for one run. It had three copies of each file, but [two of its holders could not serve it alone](bugs/NSJ1-one-holder-lacks-a-runs-other-packs.md) |

The simulator fails about one unclean seed in 900, where a node that is cut off for good [keeps a spare copy](bugs/NSI1-a-cut-off-node-keeps-a-spare-copy.md).

## At 6f656d6b

An independent tester made four records with a checker of their own, of 6,904 commands and 92 faults, and ran the recorder for 7,706 more. Each of 70 rules failed on planted faults; two were narrowed after the records were seen.
92 promises held, many of them checked only in part, and 13 were not judged. P38, P39, P53, P54, P64 and P83 were broken: see L175, W216, H184 and H190.
Another upgraded clusters of 1f509984 node by node under load and faults, and back, with 380 runs. The upgrades held. etcd 3.5 and 3.6 could not be had.

## At 25f2df84

An independent tester recorded 23,606 commands and 275 faults, with three seeds. In the last, 98 promises of the list held, 12 were broken and P75 was not judged. 57 of the 98 have open bugs whose triggers were not reached.
The breaks were L192, L193, L196, W230, B200, B201, A4, NNI5 and H108, and in another seed B123.
Another upgraded a cluster of 1f509984 node by node under load; ran a night under faults, backed it up, restored it into a new cluster and compared it byte for byte; and ran the README's commands from the .deb in a clean Debian 12 root. Those held.

## At ce2a1655

The same record, with a new seed: 8,058 commands and 88 faults. 106 promises of the list held, P75 was not judged, and four were broken: P8 where the only holder of shown text never returns (L193), P58 (NNI5), and P65 and P70 (H108).
It also showed the cost of [L181](bugs/L181-reports-place-was-emptied-unchecked.md). The upgrade and the restored night held again.

## The rules on what was shown, on absences and on rights

A tester who wrote none of them tried them on local clusters of a1cff619, with the last changes for overload, on a host that was loaded two to five times over. "Later" is with the three fixes that this led to.

| Run | Verdict |
|---|---|
| The checker: `--seed 77 --faults 25 --jobs 60 --clients 4` | All held: 27 faults, 174 jobs, 1,371 commands |
| Four lists, two of them commands. Each had four faults drawn from kills, pauses, empty and old disks and power cuts, and was then cancelled, while a client kept asking for text, steps and verdicts | **Two took verdicts back** for a moment ([W450](bugs/W450-tests-takes-verdicts-back.md)). Nothing else shrank. All four then failed a wrong check of the tester's, that `wait` prints a list's text. Later, the first of the two held |
| Quotas, with a root's file, children's files and text | All three hogs were aborted, though only as they ended. **Both jobs that fitted were aborted too**, and so was a replay ([B450](bugs/B450-a-run-that-fits-passes-its-quota.md)) |
| Imports of a data folder and of a backup, after `assign`, `rm` and `purge` | Held where the cluster had the run. **Where it had not, the former owner got it back** ([S450](bugs/S450-a-run-from-a-disk-forgets-its-owner.md)) |
| A lone holder restarts, having missed an `assign` and an `rm` | Held: 17 commands gave 4, and three pages 503 |
| `cancel`, `--timeout`, Ctrl-C and `revoke`, with all holders of the progress down | Each waited, and kept the text. All four lacked a child's file, since the tester had killed its node before its verdict was shown |
| `rm` and `bin restore`, likewise | The run came back **without its text**. `rm` ends that wait by design, and retention.md now says what that costs |
| The holders of the progress lose their disks in turn, or die in turn, 25 s apart | Both held |
| They are removed in turn | The progress moved on twice. Removing the lead waited for its root, which was reading stdin, until the tester gave up after 100 s |
| Later: nine nodes, with the lead and all holders of some packs down, and a cancel before or after the takeover | Both held |
| From 0.6.0 node by node, with two lists in flight at each step and one hung throughout; `finish-upgrade` amid a list; a list of commands whose lead is killed | Held, and again later. All 11 lists, and the commands, gave one node's answer. In the first run the commands may have ended before the kill |
| Later, the recorder: `--seed 450 --nodes 5 --seconds 170 --faults brief,leads,lists,nights,sharing --lists --nights --outsiders --backups --writers 1 --short-audit` | 13 faults, 54 runs, 1,582 commands. 59 held and 43 were not exercised. **The checks of P10 and P35 failed**: two `replay --task` exited with 2 and named what they had not compared, which is new, and which the judge takes for a denial |

No restore of all of etcd, and no race with `revoke`, was tried beyond the existing tests.
