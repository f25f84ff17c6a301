# Repair

**The problem.** Two long runs of the promise checker lost acknowledged runs while repair lagged (promise-checker.md).
Each run was repaired alone, in the order of its id, by four threads of its steward: a write to etcd, a synced manifest
on every holder, and its files passing through the steward. A restart of one node put most runs in that queue, since
nearly all share their program's holders, and a real loss waited behind them.

**Options.** Compared by argument; only the first and the last were built.

| How | Verdict |
|---|---|
| More threads | Moves the limit. Eight stewards would still carry all of a lost node's bytes |
| A starting node fetches what it lacks, unasked | It was the first fix. It does nothing for a node that never returns, and has each starting node list every run. Removed |
| Trust a restarted node, and write nothing | Then nobody replaces one that cannot mend itself, such as one whose disk is full |
| **Batches, in order of danger, and the new holder fetches** | Chosen |

A steward sorts its runs by their fewest proven copies, afresh every 1.5 s while any needs repair, so a new loss overtakes
a backlog. Four lanes each take 128 runs and step their `Proposal`s together: one read and one write of etcd, and for each
holder one message and one sync. Holders serve that on threads of their own, so new work cannot starve it. If no holder
has to be replaced, only the restarted ones are asked. A run whose repair fails is tried again after 1 s, and at least
every 30 s for ever. A holder that cannot be replaced stays listed, so two nodes of three can mend each other.

**Measured** by `bench/stall/repair.py`: 3,000 runs of 10 kB on nine nodes, of which two are destroyed. Once each, side
by side, on 32 cores at a load of 80. Repair starts when the lease (5 s) and a grace (3 s) have run out.

| | From the first repair to the last | Runs a second |
|---|---|---|
| One at a time | 10.7 s | 280 |
| Batches | 1.7 s | 1,800 |

## It lagged again, and we mended the wrong thing

At cb9baf4 the checker lost 44 jobs' runs on a starved host, when a third disk went 20 s after two others
([the diagnosis](promise-checker.md)). We read the code, and changed three things in a3b764a:

- A part that many runs share counts towards the urgency of only one of them.
- A steward has four lanes for each of its shards, not four in all.
- A holder fetched up to four runs of a batch at once.

The benchmark showed no gain (0.9 s before, 1.2 s after), and **the same check lost runs again**. We should have believed the
benchmark's silence: it could not show the fault, so it could not show a cure. Two more wrong guesses followed.

- *A second bug*, since the first loss seemed to come before any disk was emptied. That node's clock had been set back a
  minute by the checker. With the logs corrected, every loss followed the second pair of emptied disks.
- *The order of repair.* The runs that were lost had been short of only **one** copy, and their other two holders went together.
  No order saves those. All of an emptied node's runs must be repaired in time, so what matters is the rate.

## The rate

An emptied node of that check had held 670 MB in 16,000 files, of which 1,500 were large enough for a pack. It had 1,800 packs:
**each file was written and synced alone**, twice over for its folder, under the index's one write lock. More threads only
queued there. The benchmark's runs were of 10 kB, which go in the index and need no sync of their own.

The benchmark now draws sizes from 400 bytes to 4 MB, can bring the nodes back empty, and can starve the host. With that it
took 19.6 s, as the check had. Then:

1. **A batch goes through each step together** (7e8eb69). It asks for 64 blobs at a time, of any of its files and from all their
   holders at once ([pull.h](../src/cluster/node/pull.h)), and the vault takes stock of all the files in one write. A pack is 8 MB again.
2. **The whole cluster makes up for an emptied disk** (5bf6ce8). A dead node's copies were always spread over all the others,
   but one that came back empty fetched all of its own, through one link and onto one disk. Now it declines a run of which it lacks
   more than 128 KiB, and another node is chosen. It is asked again if no other is as good, or if one fails, since every other disk may be full.
   That needs no identity for a disk, which we had planned, and which an old copy of the disk would have had too.

| Two of nine nodes come back empty; 4,000 runs, 1.8 GB. Seconds until the last repair | Before | Together | And spread |
|---|---|---|---|
| Each node on one core of its own; three runs each, in turn | 7.0 (6.7 to 7.6) | 3.9 (3.8 to 4.5) | 3.2 (3.2 to 3.6) |
| The emptied node's processor time in those | 5.5 | 3.1 | 0.8 |
| All nine nodes' | 19.0 | 12.2 | 15.6 |
| Sixteen free cores | Not run | 2.6 | 2.1, 2.3 |
| 32 hogs on those cores, which also fill the disk's bandwidth | 19.6 | 11.1, 11.1, 11.3 | 9.9, 10.1 |
| 48 hogs that only spin, leaving the cluster about one core | Over 40 | 31 | 21, 30 |

All were measured on a host that was doing other work. Spreading costs more in all and gains little on nine nodes of one host. We kept it for the second row,
which is what limits a large cluster. In the check itself, 1.2 GB were then restored within 2 s of the two nodes being ready. The last
row says that **no repair meets a fixed time on a host that is starved enough**.

The price of the second is that the emptied node stays nearly empty until new runs fill it, as a new node does, and that every
holder of a moved run writes a new manifest. Small runs are therefore still fetched in place.

Two smaller things were found on the way. An entry did not say how large its results were, so a batch could hold 128 runs of a
gigabyte each, and then time out; it now does. And the pause after a failure doubled, so an outage of 16 s could cost 16 s more; it now grows by a quarter.

**One part held up the others.** A reader of the code noticed that a run was repaired whole or not at all. If the last copy of a common program
was on a paused node, no run's results were restored until it woke; and after an input was lost, never. A part that two nodes cannot fetch is now left as it
was, and the rest go ahead. Our first three tests of this passed without the fix, since stray copies happened to be found; the fourth looks at what is pinned.

**A silent steward.** Repair seemed to wait 7 to 12 s while some node was paused or cut off. The cases that we read in the logs were other faults' repairs, but a
silent steward would indeed keep its shard until its lease ran out. A shorter lease would cost every node more false alarms, and two stewards all the time would do each repair
twice; we built neither. Instead the next two nodes in line ping it for 13 s after any change of members, and one repairs the shard too while those ahead are silent. In the
simulator, repair then ends within 3.7 s of the pause, and without deputies it does not. We have not timed it on real nodes.

**Still weak.** After any restart a node reads all its files again, and each of its runs is written to etcd again: 2 s for 4,000 runs here, and
minutes for a full disk. That is what finds an old or a damaged disk. A single huge input is still copied by one node.

**One slow disk holds everyone up.** A batch waits for all the holders that it asked, and in a small cluster every batch asks every node. On separate machines, with a third node's
disk held to 30 operations a second, repair once took 27 s in place of 3 to 5. Nothing was lost, but this is the next thing to mend: a batch should write out the runs
that are ready, and count a holder that is far behind the others as having failed.

## "A file is lost", when none was

Both reports were seen once, and their logs are gone. These causes were found by reading, and are each enough.

**At a submit.** Nothing pins or syncs an upload until its run is accepted, and the client never repeated one. So it
failed if the upload's nodes restarted in between; if the file was already there for another run, which was then removed
(a second upload of it also ends the first's protection); or if the node that took the submit had an older view than the
one that had placed the file, and so looked on other nodes. Now that node looks where the client says, and if the file is
not there the client sends it again.

**In repair.** A steward worked from the entry that it had listed, which in a backlog was many seconds old. If another
had moved the run meanwhile, and its old holders had let go or been emptied, all of them said that they lacked it. Now a
batch reads its entries as it starts, and says "lost" only if the entry is still the same afterwards.

**Acceptance.** A job used to be accepted with as many copies as there were nodes up, and the repair of an unfinished
run could shorten its list of holders. The simulator now refuses any such write. A submit waits 25 s for a third node,
and is then refused.

## Each holder at its own pace

An outside test then showed that this loses runs. With one node's `fsync` at 30 s, runs that had never had a copy on it were still
short after 60 s, and two more losses took some.

| How | Verdict |
|---|---|
| A batch writes out the runs that are ready | Its lane still waits for the slow node, and soon all lanes do |
| A batch gives up on a holder that is far behind the others | The plan above. It is a seventh judge of health, it has nothing to compare with when one node is asked, and it must not give up on the only node that could take a copy |
| **No batches in step: a queue for each holder** | Chosen |

Each run is now its own small state machine (`RunRepair`). Whenever a holder has fewer than four messages unanswered, it is sent
the most urgent runs that want it. A slow holder delays only those runs, and they stop waiting as soon as the cluster's view calls it
unwilling. Repair has no timeout of its own, and one thread where it had 33. The new hazard is a reply that comes after the run's
holders were chosen anew, or after its entry changed; each is numbered, and such a reply does not count.

**`drain` forgot input logs.** It counted only the holders of parts. Now a lead copies its log away from a drained replica, and `drain`
waits until etcd names no log there. All else that a drained node has is a cache: trails, tasks' results, and uploads that no run has pinned.

## Runs that were put back were outside repair

The checker then **lost 32 acknowledged runs** (a55414d, seed 202, on 8 cores at a load of 55). After `cluster recover`, every run that etcd had forgotten, or whose entry differed, is put back as
*recorded*, and waits for a lead to settle it again. Repair skipped recorded runs, since a lead is normally about to secure them. But here thousands waited at once, each for a lead of its own, and their
leads kept being killed. More than three minutes later some were still waiting, and three more disks had been emptied. The five lost runs that we looked up were all among them.

5e5fb82 let repair take such runs. Now they [go back as settled](putting-back.md), and need no lead. Repair also passed its 60 s in that run and in seed 200,
late in each, with thousands of runs stored; we did not find out whether that is all the starved host's doing.

## What grew with the number of runs

We stored 5,000 trivial runs before letting the checker's faults fall (0e5e4f8, seed 200, 70 faults, 32 cores at a load of 50 to 85). No repair of the checker's own runs took over 9 s, so
**we did not reproduce the late repairs**. But four costs were plain to see, and on a starved host each takes time from repair.

| What grew | Seen | Now |
|---|---|---|
| A listing was one request to etcd, which is given 0.4 s before its member is dropped and the next is asked for the same | `cluster status` took 0.8 s in the median, and `ls` 1.1 s. With some ten times the runs, no member could answer within the 2.5 s that is the most | Pages of 1,000 entries (with 256, `ls` took 1.4 s). A listing that spans two eras fails |
| Each `cluster status` listed every run, from two members or three. The checker polls it five times a second while a node starts | The member that was asked had used 55 s of processor in 120 s, and its node 33 | A count stands for eight times as long as it took, and 5 s at most, while the same nodes are live |
| After a restart or a repair, a holder reviewed each run with a synced write, which also reads SQLite's whole log | That check led the nodes' profile. Each sync holds the lock that repair needs | A review is not synced. One that a power cut undoes is made again |
| A damaged chunk of a program was disowned for one run at a time, with a read and a write of etcd for each, before anything was fetched | One chunk damaged 4,901 runs | 128 runs at a time |

By reading, a fifth: each change of view made a steward list its runs again after 250 ms, and it writes one batch between two listings. It now works for twice as long as the listing took.

With these changes and 6,000 stored runs, about 120 faults (no loss of quorum; six hung disks) took no job over 14 s. Repair took up to 17 s after damage or a loss, and 10 to 28 s after a disk hung.
That run had pages of 256, was at a load of 65 to 110, and was stopped before its audit.

We considered keeping the table in each node's memory, up to date by a watch. That would make all listings free, but a watch is believed from one member alone, and each node would hold every run.
**A restart of a node that holds a common program still rewrites the entry of every run of it.** Only an entry for each file, in place of one for each run, would end that.

## Restarts drowned the losses

Seed 9301 then lost a run ([NOA1](bugs/NOA1-repair-falls-behind.md)). The trivial runs above had hidden the cost: a real one has about eight small files, each read from the index past the page cache.
So we stored 4,376 of the checker's own jobs, and let 26 kills, pauses and emptied disks fall, with four clients and nodes that timed each step. Each build was run once, on 32 cores, and the first three were stopped early.

| Build | Load | Repairs over 60 s | Runs short then | Requests to holders for each repair |
|---|---|---|---|---|
| 17e3f3b | 170 to 205 | 6 of 6; nodes reported 16 runs lost | 122 to 739 | 17 |
| Losses first, and fewer readings | 200 to 225 | 10 of 10; three runs were lost | 3 to 30 | 10 |
| And one message for what can wait, which starts afresh | 240 | 7 of 7; three runs were lost | 4 to 172 | 17 |
| And a pause ranks below a loss, and four connections prove | 120 to 180 | None of 11; the slowest was last seen short at 15 s | | 5 |

The loads differ, so the rows do not show how much each change gave. In the first three, reading back took four fifths of the holders' time, and their threads mostly waited for that one connection.

We did not part a program's repair from that of its runs' results, which would end most of this work. It needs an entry for each file, and so a new format.
[An index of the runs](run-index.md) later ended the listings, and the rewriting after a restart, without one.
