# What an aborted run keeps, and what a failure says

## The problem

Eight tests, of which the first hangs, under `--timeout`. At 4659980 the JUnit file said `tests="0" failures="0" errors="0"`, and `--out` was empty: joins are in
order, so the seven finished tests had never been joined, and an aborted run kept no files even of those that had. A CI server shows that as green.

## Where to gather

| Option | For | Against |
|---|---|---|
| Tell the root's attempt to wind up: join whatever is ready, without merging, and seal its files | It reuses the join's code, and would keep the root's own files | Many aborts *are* the end of that attempt: a child's error, its memory, a retry that has yet to start. Its files may also rest on logged values that were never committed |
| Read the lineage, where the lead remembers each child's answer | No new state | The answers are kept only up to a sixteenth of `--memory`, so a large night would lose the files of its last tests |
| **The root's events for what it joined; the scheduler for the rest** | It outlives any attempt, and events are final when they are witnessed | The lead holds each joined file's name twice |

Only the third was built; the others were rejected by reading. Text is published before the join is witnessed, so `JoinedChildren` counts each child's published
pieces, or an abort between the two would show them twice.

Children of a fork that the root abandoned are left out, since a whole run shows nothing of them. Those of a fork that is still open are kept, though the root might never have joined them.

## How long to wait

A finished test's files may be on a dead node, and running it again can take hours. Three rules were considered. One allowance for all waits loses files on a busy
host, where many waits are slow and none is in vain. A fresh patience for each blob makes `cancel` take 15 s for each lost test. So each *node* is waited for in vain
once, and after that none that the scheduler distrusts is waited for at all.

A sparse file costs its task nothing and its copy minutes, and an existing test demands that a timeout stops just that. Hence the bound of 16 GiB on one child.

## One record for every ending

Testers found four more endings that dropped saved tests: etcd going back (L115), repair (L114), SIGKILL of a local run (L108), and a loss just after a verdict (A6).
Each had code of its own that made a run's last state. Now `SavedProgress` is the one thing that a run keeps as it goes, and every ending that has lost the engine folds it with `Publication` and `RecordWithSalvage`.

| For a killed local run | Why not, by reading |
|---|---|
| Save the record that an abort would make, at each save | It rewrites every file's name and all unjoined text each time, and TINE_HOME collects garbage only when idle |
| Restart the private nodes, and cancel | `tine ls` would start etcd, on ports that may be taken |
| **Save progress, and let the next reader fold it** | Built. The nodes' vaults have the same record, so `--nodes` needs only a reader of their disks |

Holding back text and steps until their packs are saved was weighed too. It would delay every job's text by a second, and make `logs` fail under load, so only verdicts wait.
A wrong guess: that the gap between a verdict and its pack was too short to matter. The first test that killed `tine run --nodes` right after `tine tests` lost both of its tests.

## Saved whole, then shown

The first gate asked whether a child's answer was saved, and excused three cases. Each was a way to drop a shown test (A6).

| To know that all of a child is saved | |
|---|---|
| Its node packs its descendants' files too | Every such file would cross the network once more |
| The lead reads each result | It does not keep joined children's answers, and a successor would read them all again |
| **The pack names the tasks below it that made something** | Built. It is a sum over the list of packs, so it is the same for a successor and for a local run |

Without excuses, a child that nobody saves would be `running` all night. That has several causes: a grandchild's node is lost, a cache loses a blob, a lead dies between noting a pack and saving its list.
Rather than handle each, the lead looks every 5 s for children that are held back, and saves what is lacking itself. A fixed patience would copy a slow worker's 10 GB twice, so it asks the workers whether they still have any task of that age.

Where there is no room, a verdict cannot be both saved and prompt. It waits, and the page says why. To make that rare, the gigabyte that packs spare is now three times the run's packs, from 64 MiB up to that gigabyte.
Only the chosen ways were built; the others were rejected by reading.

Two gaps were found later. Quick children were listed afresh at each save, so one that the scheduler had shed dropped out (L176). And text was still shown after a save that had reached no disk (L175).

## Runaway text

Passing 1 GiB now fails the task where it aborted the job. The first version threw at every later write too. The runtime flushes stdout before its files, so that
second fault would have dropped the failed test's buffered files; later text is dropped instead. 
The first version also kept the whole gigabyte, since rule 7 says that a failed task's text is kept. That was wrong twice. A hostile test's 100 runaways under `--timeout 3` took over 300 s to abort, on a busy host, since each that had failed
was now saved on three disks. And twenty runaways in one night would pass the lead's bound on text, and abort the job after all. So a child keeps its first 16 MiB and its last 1 MiB, with its first error between them.

## The simulator's first error

The old rule knew one ending: Verilator 5.006's `Aborting...` followed by `abort`. Verilator 5.052 exits with 1, so every assertion fell into one group. The new rule looks only at lines, and not at how
the task ended. It runs where the text is read anyway (on the lead for the run's first error, in the client for JUnit), so no result grew, and runs of 4659980 get it in their JUnit too.
