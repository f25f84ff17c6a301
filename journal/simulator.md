# The seeded simulator

**The problem.** Three simulations drove the logic that is free of I/O: the scheduler, the input log, and proposals. But
claiming an epoch, recording, settling, replacing a lead, repairing and collecting are blocking code on threads, in
`src/cluster/node`, over a real vault. None of that was simulated, and it is where the promises are kept or broken.

**Options.** Compared by argument.

| How | Verdict |
|---|---|
| Model those drivers in the test | It would test the model. |
| Rewrite them as events in, effects out | Straight-line code becomes state machines, and the vault's syncs are still untested. |
| Pass a clock and a thread factory to everything | It touches every file, and `std::condition_variable_any`, `std::future` and SQLite would ignore it. |
| **Define `pthread_*`, the clocks and `fsync` in the test program** | Chosen. The shipped objects are linked unchanged, and their threads become fibers that the dice schedule. |

The only change to shipped code was to give the wiring a name (`Roles`), so that it takes any transport, store and engine.
The scheduler's simulation and this one share a `World`; all four share the dice and the loop over seeds.

**A crash** is that a node's fibers are never resumed. Nothing is unwound, so nothing is tidied up, as with SIGKILL. It
leaks, so each seed is a process.

**The disk** is real files in `/dev/shm`. `fsync` takes time, and then remembers the file's contents or the folder's
names. A power cut leaves only those. So SQLite's own use of syncs is tested along with ours. A vault in memory would have
been quicker, and could not have caught a skipped sync.

**Measured**, on a 32-core VM at a load of 40 to 80: 60 to 90 ms a seed, two fifths of it in the kernel and a fifth in
SQLite. One seed on 1,000 whole nodes took 52 s and 3 GB, so it is left out of `make test`.

## What it found

| Seed | Bug | Fix |
|---|---|---|
| 7052 | A run was accepted with too few copies of an input, and aborted when a disk was rolled back. Its steward then tried to repair it every 10 s for ever, and a node never freed its copy | A run with no answer gives up what is lost |
| 21212 | That fix dropped the name of an aborted run's record, and a result must never change | It drops only the holders |
| A scenario | After 10 s, two restarted copies of a log were believed without the third. If both disks were old, values that tasks had used were lost, while results that rested on them could be reused | All three must answer, or the run is aborted after 60 s |
| 106520 | A lead that had been cut off named its log after another had ended the run. The write did nothing and succeeded, so it took its values to be safe. The saved result was not affected | Naming fails unless the run is open |
| A scenario | A lead that reached etcd but fewer than two other nodes kept its runs until the partition healed | It lets its lease run out; now [the judge](health.md) sees to it |

The third was found by reading, and only then written as a scenario: 21,000 random seeds had not shown it. It needs two
old disks and a third replica away, all of one log.

For the last, handing the run over was the first idea. But that node may also be the run's steward, which is who tells
the next lead. Leaving the membership moves leads, shards and copies at once. It costs each node two pings every 2 s. On
nine nodes such a job is now acknowledged after a median of 14 s of simulated time, and at most 39 s, in 100 seeds.

## Wrong guesses

**That checking the answer would catch a log that is not synced.** It was missed in 2,000 seeds. A power cut that takes
the log usually takes every result that rests on it too, so the run starts afresh and agrees with its new log. Now a
logged value must never change once a task has used it, and seed 0 catches the bug.

**That two nodes cut off stall a job until they return**, as once seen on real processes for 9 s. In 100 seeds on nine
nodes, with the two cut off for good, the job was acknowledged after a median of 5 s and at most 15 s, against 3 s and
11 s with no fault. The cause is not known. Neither etcd's elections nor a client's connection is simulated, and both
are suspects.

**That threads need only their functions replaced.** The first run hung: libstdc++ skips the wake-up of a stop callback
while `__libc_single_threaded` is set.

**That a crash which does not repeat is the host's fault.** About one seed in 300 died silently, and passed when run again. A
core showed why: the worker pool had begun to name its threads, and the C library took the simulator's thread id for its own.

## Faults that are not clean

**The problem.** Outside tests broke 1d053b8 in nine ways, and 100,000 seeds had shown none. Every fault was a crash or ended within 16 s, and all checks came after that.
etcd could not forget or lie. And copies were counted by asking the nodes, with a call that also mended their books.

| An etcd that can forget | Verdict, by argument |
|---|---|
| Roll one store back, at the test's choice | It cannot show whether the shipped rules would have allowed it |
| The shipped `Council`, under a model of `Member` | Half of the rules are in `Member`, and they were about to be rewritten |
| Raft with messages, or the real program | The first tests our Raft, and the second takes no seed |
| **Define `ServerProcess` and `Seat` in the test program** | Chosen. The shipped `Member` runs on Raft's rules for elections and commits, without messages. A member's log is a pointer kept on its `Disk`, and so grows old with it |

**Counting copies** asks no node. It opens a fresh vault on what a power cut would leave, and reads every byte. That found what no outside test had: one flipped bit in any frame of
SQLite's write-ahead log, or its deletion, goes unseen by the running node, and every later commit is gone at the next start. It was the commonest failure of `rot`.

**What it catches of 1d053b8.** Commit 4ea3b35 is this simulator on the unfixed nodes. Seeds 0 to 299, with each kind alone; with none, all passed.

| Kind | Failed, of 300 | The finding | Its first seed, and how many |
|---|---|---|---|
| `rot` | 103 | A run is acknowledged onto a copy that is not there; an old one still counts | 7, 76; 2, 24 |
| `vanish` | 138 | The same two | 0, 97; 5, 32 |
| `etcd-flip` | 31 | A client is told something else; a list lacks the run | 11, 21; 30, 3 |
| `old-minority` | 141 | A second answer; "no such run" | 1, 33; 6, 23 |
| `slow-disk` | 88 | Small jobs are slow; or never end | 5, 73; 19, 15 |
| `hung-disk` | 202 | Jobs never end; its copies still count | 1, 129; 5, 43 |
| `failing-disk` | 102 | Its copies still count | 8, 94 |
| `closed-port` | 128 | Jobs never end; or are slow | 1, 81; 7, 47 |
| `partial-cut` | 19 | Jobs never end | 46, 5 |
| `split` | 25 | Jobs never end | 13, 18 |
| `changes` | 13 | A job is aborted once drained nodes are stopped | 1, 5 |
| `never-returns` | 1 | None | |

We read a few traces, not all. The rows for slow and hung disks and for partial cuts include false alarms, which were mended later (below), so those counts are upper bounds.
The planted bugs ([promises.md](../docs/promises.md)) are the cleaner evidence.

**What it does not show.**

- The one bit that turned a stage into "removed" did not come up in 1,800 seeds of `etcd-flip`. In about one seed in 150, other bits cost a copy that still counted.
- Repair behind a slow disk is seen only as slow jobs: a seed has too few runs for one to wait behind another. A scenario covers it.
- Jobs stall under `split`, but we did not establish that any was the finding's race, in which every lead gives the run up.
- A new run on one rotten input takes about 300 seeds of `rot,vanish` to show, since most flips land elsewhere.
- No worker crawls. Tasks' time is scripted.

**What it found after the fixes.**

| Kind | Bug | Fix |
|---|---|---|
| `etcd-flip`, 2 seeds in 200 | `ls` left out a run whose entry was damaged. `drain` read the same list | It is taken from a holder, or the list is refused. `AListHasARunWhoseEntryIsDamaged` |
| `hung-disk` with `vanish` | A worker left the roster before it was judged, and kept its tasks for ever | One that leaves is distrusted. `AJobDoesNotWaitForAnUnregisteredWorkerWhoseDiskHangs` |
| `changes` | A member lost while etcd had four seats stopped every change | A draining node stands in. `AMemberThatIsLostWhileEtcdShrinksDoesNotStopIt` |
| `changes` with `slow-disk` | A spare copy was never freed. By reading: a repair proposed it, and was then not needed | Its holder raises the entry's version. `ACopyThatWasProposedAndNeverNeededIsFreed` |
| `hung-disk` | A client waited for a day on a node whose own disk hung; a hung member went on claiming a quorum, so `recover` refused | See [forgetting.md](forgetting.md) and the judge of health |

[recover.md](recover.md) has what the larger sweeps found. A seat that is being moved leaves a voter fewer, so one lost disk can then call for `recover`.

**False alarms.** A node that hung while starting still borrowed tasks, since its scheduler lives outside its process. The model client drew a new node for every call, and so hardly
ever finished a read with two nodes gone. A broken node was expected to tidy up. A slow member of etcd was never waited for, even when it was the only one, and a leader that removed itself told nobody.

**Cost**, measured at a load of 80 on 32 cores: 0.77 s of CPU for a seed of the whole mix. A third is the kernel's and a sixth is hashing; no one function stands out.

**Then 0.72 s became 0.40 s** (seeds 100 to 219, on a loaded host). One function did stand out, in one seed of twenty: a member of etcd whose disk failed flooded the others,
which was a bug of the system's. The simulator's table of waiting threads also never shrank. No check or fault changed. Now two fifths are the kernel's and a sixth is
hashing. Huge pages for the heap were no faster.

## Four further kinds

Outside tests broke 04c87ab with faults that the simulator lacked. It had a disk that fails for long, but no single failed sync; a restore of etcd only under a new id; changes that
always ran to their end; and at most one node added, to three or more. `scripts/sweep further` has these ([promises.md](../docs/promises.md)). It is a test of its own, so that the seeds of `unclean` keep their course.

A failed sync is Linux's: the pages that differed stay readable, a read past the cache finds the old bytes, and no later sync writes them unless they are written again.

| Kind | The planted bug that it catches | Of how many seeds |
|---|---|---|
| `failed-sync` | [L13](bugs/L13-writes-after-failed-sync.md) | 8 of 150 |
| `etcd-rewound` | A restart of a site's etcd is no break, as in L5 | 40 of 150 |
| `growth` | [NX5](bugs/NX5-growing-run-counts-newcomers.md) | 2 of 150 |
| `interrupted-change` | Two earlier fixes undone together: asking other nodes for the configuration, and not counting on a vacant seat whose node may return | 2 of about 300 |

The first sweep, of about 800 seeds, found [NT2](bugs/NT2-spare-copy-of-a-lost-run.md). The next, of about as many, had one failure: seed 5992, "it was written with too few copies". That was [NNB4](bugs/NNB4-holder-calls-a-run-unacknowledged.md).
[sweeps.md](sweeps.md#after-the-fixes-for-04c87abs-bugs) has its trace, and the later sweeps.

**Why they missed [L2](bugs/L2-stale-node-vouched.md).** The budget allows no damage until every node knows that the cluster has three, and L2 needs one that does not. And a node that had saved no
configuration started with the administrator's, which is up to date. `TINE_FAULTS=old-configuration` does without both, and catches the planted L2 in 17 seeds of 100. Neither mix draws it, so their seeds keep their course.
Its first sweep found [NNT1](bugs/NNT1-a-purged-run-is-computed-again.md).

**What they do not show.** The administrator is a model, so H19's waits in the commands are
not run. No disk goes back to when its cluster had under three nodes, which is L10. Only a site's etcd is restored, and the model of its client sees every restart, so L5's proxy is left to `continuity_test.cc`.

## The sweeps

On four machines of 8 cores, at 65 seeds a second at first and then 75 to 90. Each machine had its own quarter of the range, and all but the first sweep were stopped for a
later commit. [sweeps.md](sweeps.md) has the causes.

| Commit | Range | Seeds run | Failed | Of those, a wrong answer or a missing copy |
|---|---|---|---|---|
| 624157c | 3,000,000 | 20,000 | 6 | 1 |
| 0e5e4f8 | 4,000,000 | 31,975 | 3 | 2 |
| eaa7082 | 5,000,000 | 90,825 | 25 | 4 |
| ~99d7e0b | 6,000,000 | 35,900 | 8 | 1 |
| ~54c1739 | 7,000,000 | 28,500 | 9 | 0. Five were errors of the simulator |
| ~7d7c8ec | 8,000,000 | 69,975 | 4 | 1 |
| 1c325e5 | 9,000,000 | 72,225 | 5 | 2 |
| ~e02d8e7 | 10,000,000 | 27,725 | 1 | 1 |
| 47b50d9 | 11,000,000 | 21,800 | 1 | 0 |
| 0ecc1c0 | 12,000,000 | 49,075 | 0 | 0 |
| ~b46942f | 13,000,000 | 35,000 | 0 | 0 |
| b46942f | 14,000,000 | About 46,000 | None seen. We last looked at 20,075 | 0 |
| d0088e6, on 28 machines | 20,000,000 | 1,000,300 | 26 | 12. Two of those were errors of the simulator |
| ~c0cfd80, on one | 16,000,000 | 1,500 | 0 | 0 |
| The commit after c0cfd80 that distrusts a node which left earlier, on one | 17,000,000 | 500 | 0 | 0 |

No sweep of 100,000 has yet been clean. Of the 25, we did not read five jobs that never finished on three nodes; the four like them that we read had stayed recorded.

## Known limits

- Tasks are models. The joins that hand results over are shipped code; merging their bytes is not run here, nor are
  `src/compute/engine`'s threads, the sandbox, TLS, the shipped client or `NodeNetwork`, whose wiring is copied.
- etcd commits at once wherever it can reach, so no member has a tail that was never committed. Its client, and so the cross-check between members, is a model.
  A flipped bit spoils what one member serves, not how it judges a transaction. A site's etcd is one host.
- Threads are switched only where they lock, wait or sync, so this finds no data race.
- A power cut loses all that was not synced: no torn or reordered writes. No disk is ever full, and no bit flips in a message or in memory.
- It depends on glibc's and libstdc++'s insides, and is not built with the sanitizers.
