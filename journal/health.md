# One judge of nodes' health

**The problem.** Outside tests of 1d053b8 stopped jobs in three ways, none of which kills anything: one of nine nodes had a disk that hung; one of seven could
dial but not be dialled; and three nodes were cut off from three others while all reached etcd. Every node stayed `ready`. Our own tests of the same faults
([test_health.py](../tests/progress/test_health.py)) confirm it: at that commit, jobs of a second or two had not ended after 40 s.

Health was judged in six places, and each asked a question that such a node can answer. A lease asks whether it reaches etcd. A ping is answered without the disk, and
over whichever connection exists, including one that the deaf node dialled itself; meanwhile the separate connection for bulk could not be made. And what a node found
out it kept to itself, so a steward went on waiting for a lead that it knew to be silent, since the lead was still *live*.

## The options

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Shorter limits on requests | Proving a large input rightly takes minutes. And each new request would pay the limit again |
| A node that finds itself unwell gives up its lease, as one that reached too few peers already did | A deaf node finds nothing wrong. In a partial cut nobody is unwell. And if shared storage is slow, everybody leaves |
| Each node keeps its own opinion | Enough for choosing holders. But stewards and leads must be agreed on, and every node would pay once to find out |
| Gossip, as in SWIM | Its indirect probes are made to *hide* a cut link. We need the opposite: a set of nodes that all reach each other. And etcd already tells every node the same thing |
| **Complaints in etcd, and one pure function from them to verdicts** | It needs a quorum, but so does all that it decides |

## The decisions

- **A failed node is left out of the list of live nodes.** That one line is why it costs what a dead one does: placement, stewards, failover, input logs and repair have no code for it.
  It keeps its lease and goes on serving reads, so a last copy is not lost with it. The scheduler needed one thing more, since it trusts whoever speaks.
- **Two steps.** *Slow*, after about a second, only steers new work away, and is cheap to be wrong about. *Failed* moves data, so it takes as long as a lease does.
- **Disks are compared on the same small piece of work, not on requests**, whose sizes differ a millionfold. The observer times its own disk at the same moment, and it takes two observers.
  A disk that its own node keeps busy is excused, or each trio of holders of a large upload would be condemned in turn. Reads excuse only 1 s, since [the scrubber's hid a hung disk](promise-checker.md#two-long-runs-at-0e5e4f8).
- **Links are settled by a greedy vertex cover.** A complaint cannot say which end is at fault. Leaving out whoever has the most bad links handles a deaf node, a mute one and a partial cut by one rule.
  It needs most of the graph, so six witnesses probe both ends of each complaint. A unit test tries every way of splitting six nodes around a seventh that sees all.
- **A probe dials afresh**, by TCP alone. Otherwise a deaf node passes for as long as the connections that it made last, is let back, and fails again.
- **Probation doubles**, from 2 s to 64 s. A model disk that hangs for 8 s in every 18 stays out for good after five rounds.
- **etcd is steered too.** It replaces a leader that stops, but not one that takes 400 ms to sync: in our test of 1d053b8 that one still led after 40 s. So an unfit node hands over, and clients try its member last.
- **A client dials a second node after 15 ms of silence**, and asks a node how it is before using it. One client in nine would otherwise wait 400 ms for the deaf node, which alone would decide the 99th percentile.

It replaced the silence detector and the lookout. Three mechanisms remain beside it: the lease; the scheduler's suspects, which react within a second to its own traffic and now also obey verdicts; and the
[two witnesses](leads.md) that replace a silent lead, whose doubts now start probes.

## Other things that waited

- **Looking up a name** blocked the one thread that makes and accepts all connections. A test confirms it at 1d053b8: with one name unanswered, two other nodes could not connect for 120 s. Lookups have their own threads now, and the last good address is kept.
- **The node's log** was written by whichever thread logged, with a lock held. With the log on a full pipe, jobs stuck. A thread of its own writes it now.

## Wrong guesses

The simulator's hung disks found both of the first two after all the system tests had passed.

- "A request sent *after* the verdict was sent on purpose, so wait for it." True of reads. But a client that has been told where to put a file goes on sending for a while, and then waited 60 s. Writes to a stalled node are now always given up.
- "A client's node does not use its disk." A submission read from the local vault first, and the client was told "alive" for ever.
- "Five seconds until a lead has failed is soon enough." In the first run of the benchmark the slowest job took 6.3 s with a slow disk and 7.8 s with a mute node. A slow lead now loses runs that are under 10 s old, and a slow node is no steward.

## Measured

By `make bench-half-working ARGS="--seconds 35 --runs 60 --clients 3"`: nine nodes, of which the bad one is a member of etcd and holds the program. Jobs are timed from the moment of the fault.
**Once each, on 32 cores at a load of 50 to 90**, which moves the percentile more than the faults do: no hung disk makes jobs faster than a dead node.

| Seconds | Jobs | Median | 99% | Slowest | Repair after two more losses |
|---|---|---|---|---|---|
| Dead | 687 | 0.13 | 0.46 | 0.5 | 8.5 |
| Hung disk | 696 | 0.14 | 0.23 | 2.0 | 8.4 |
| Slow disk (300 ms) | 791 | 0.12 | 0.20 | 4.4 | 10.6 |
| Deaf | 497 | 0.19 | 0.76 | 2.3 | 7.8 |
| Mute | 522 | 0.19 | 0.28 | 2.3 | 7.9 |

The slowest jobs are those under way when the fault begins. A killed node refuses connections at once, and no judge can match that. So the percentile depends on how long one measures: in an earlier run of
20 s with four clients, at a load of 50 to 100 and before the last fix above, it was 2.1 times the dead node's with a hung disk, and 4 times with a deaf or mute node. Repair is nearly all the wait for the two leases and the grace.

A hundred idle nodes sent 1.2 messages a second each, and eight wide jobs on them, at a load of over 75, drew no verdict. In a model of 1,000 judges that all send to one deaf node, at most 60 reports are written. No real cluster of that size has been run with it.

## What it does not do

- A slow processor is not judged. It would be a third `Resource`, and a second number in the probe's reply.
- A link that loses only some packets, or only those over 10,000 bytes, or only on the connection for bulk, is not found.
- A cut between nodes far apart in the ring is found only when a request crosses it. One that needs more than 256 complaints, or would leave fewer than three nodes, is not settled.
- Real calls that are slow while the probe is quick are not seen until one takes 2 s, or three in a row take half a second each and 2 s in all. Listing a folder, and faults on mapped files, are not timed.
- If a node fails just after it was given a seat in etcd, the command waits until it is mended or removed.

## A disk that stays slow

On a quiet machine of 8 cores the benchmark met its aim in every case but one: with a slow disk, repair after two more losses took
20.3 s against a dead node's 9.9 (once each). A dead node's copies had been made again long before. The slow node's still counted, so our reading is
that some runs were left with only that copy, to be read at its pace. Now a node that has been slow for 20 s is relieved of its copies. The risk is a
cascade, since copying slows others; so only the two that have been slow for longest are.

The whole benchmark, once, on that machine (8 cores, 60 s of small jobs). The last two rows are after that change.

| Node | Commit | Jobs | 99%, s | Slowest, s | Repair, s | 99% over dead | Repair over dead |
|---|---|---|---|---|---|---|---|
| Dead | c931f35 | 1,519 | 0.28 | 0.7 | 9.9 | | |
| Hung disk | c931f35 | 1,281 | 0.31 | 4.8 | 9.2 | 1.08 | 0.93 |
| Slow disk | c931f35 | 1,270 | 0.23 | **22.4** | 20.3 | 0.82 | **2.05** |
| Deaf | c931f35 | 1,321 | 0.29 | 6.1 | 9.8 | 1.01 | 0.99 |
| Cannot dial | c931f35 | 1,732 | 0.23 | 1.7 | 9.8 | 0.81 | 0.99 |
| Dead | 7373a78 | 1,984 | 0.17 | 0.7 | 9.5 | | |
| Slow disk | 7373a78 | 1,900 | 0.15 | **10.2** | 9.0 | 0.87 | 0.95 |

The percentile flatters us: there are four clients, so only four jobs can be under way when the fault begins. We did not trace the slowest.

## A job of 65 s beside a hung disk

The promise checker met one (a55414d, seed 200). Its logs are gone, so we looked for requests that can wait out their 60 s, and found two. A test shows each; which one the checker met is not known.

- A new lead first asks the live replicas of the input log. If none answers, as when one is paused just then, it asks all, and waited for all. A read of a node that has already
  failed is never given up, since it may be for the last copy. Now that read has 15 s, as other reads do, and the lead goes on as soon as one copy is certain.
- A request was given up on a verdict, but a node that loses its lease gets none. It now counts as failed for that purpose.

## The probe was not like the work

An outside [pass](attacks.md) on 0e5e4f8 found five stalls, of a minute or for good. In four, something small stood in for the real thing, and passed.

| What was seen | Cause | Now |
|---|---|---|
| Only a node's packs, or only its input logs, hung. Jobs took 60 s, and it stayed `ok` | The probe timed one file | Every call to the disk notes its start, and the oldest counts once it is 2 s overdue |
| One node dropped packets over 1,500 bytes. 5 runs ended in 90 s, not 270, and it stayed `ok` | A probe fitted in one small packet | Probes carry 10,000 bytes each way |
| Two disks hung. Submissions through one of them took 60 s | Beside its own hung disk, the other looked fine | A request is given up by the wait itself, once there is a verdict. Only accusing is relative |
| `wait` hung, and an attended job was aborted, when the client's node was a lead that had been cut off | The node was asked how it was only on connecting; and `ready` outlived its lease | It is asked every 2 s, and is not ready without a renewed lease |
| `drain` gave etcd's seat to a failed node, and waited for it | Seats went by `ready` alone | A failed node gets none, and a slow one is chosen last |

With the attacker's own scripts, once each, on 32 cores at a load of 70 to 100: with hung packs the slowest run took 4.0 s; with large packets dropped inbound 6.1 s; with two hung disks none took over 15 s
in seven rounds; the attended job went on 6 s after the cut; and `drain` took 2.2 s.

The other options, of which only one was built:

- **A probe file in each folder** would miss a bad region or one stuck inode. Timing the calls themselves misses nothing that we wait for. They differ too much in
  size to be compared, so they count only beyond 2 s, after the same excuse for the node's own traffic. A call costs one clock read and one compare-and-swap more.
- **Timing only the vault's reads**, for 20 s, was built (4de0a0a) when a hung pack was found to stop the scrubber. It left out writes and input logs, so this replaced it.
- **Complaining when a bulk request times out** would take 60 s, and the next small probe would clear the node. 10,000 bytes are more than a jumbo frame and less than TCP's
  first window. After a large probe has passed, those of the next 2 s are small, since a thousand nodes may be probing one.
- **A lead that refuses watchers when it has no news** was the attacker's idea. But a steward on its side of the cut goes on sending news; and while etcd has no quorum, every
  client would go to look its run up, fail, and give up on a job that is going well. A client that only changes node loses nothing by being wrong.

## A test of the partial cut that fails for the right reason

Our first test of that finding failed at 1d053b8 only because no health was reported there: its jobs were over before two leads could fight for one.
The finder's own script still stalled that commit (4 of 90 jobs, and 1 of 91). The difference was nested forks, which the cut slows.
With those, `test_leads_on_two_sides_of_a_cut_do_not_both_give_a_run_up` stalls at 1d053b8 in two runs of three, as the script does. It is a race, so not in all.

## Measured again

`make bench-half-working` at f35c14f, once, on a quiet machine of 8 cores. Over a dead node, the 99th percentile was 1.18 (hung), 1.23 (slow) and 1.08 (deaf), and repair 0.91, 0.93 and 0.97.
The slowest job took 3.3, 9.2 and 1.0 s, against 0.4.
