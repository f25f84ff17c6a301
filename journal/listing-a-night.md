# Listing a night without visiting it

**The problem.** `tine ls` read each running job: its entry, its lead's record and activity, its list, and then the job's last run. A tester counted 22 requests of etcd for each job.
With 120 jobs and 200 people polling, the median `ls` took 31 s. The page read for half a second and left the other runs to later calls.

## What was built

| Step of `ls` | Before | Now | etcd's requests |
|---|---|---|---|
| Is the census complete? | One read | The same | 2 |
| Which runs, and their summaries | Eight indexes catch up; then each entry is read | The indexes also keep the latest runs' summaries (`RecentRuns`) | 16 |
| Each run's tests | The client visits it | A *digest*, made by its lead or a holder, and remembered by the index's keeper | 0 |
| Which failures are new | More listings, and a visit to each earlier run | Listings that may be 2 s old, and those runs' digests | 0 |

An index that finds changes reads those entries too, which its round would have done within 5 s.

- **A digest is made by the client's own code**, which runs inside the node. So there is no second definition of a verdict. For that client, a lookup of a run is answered from the node's own copy of the entry.
- **It is the same list of tests**, with one case standing for all that passed, and one for all that wait. So every report reads it unchanged.
- **Nothing is pushed.** The suggested design had each lead send a digest every second, but then a job that only waits would talk all night. A keeper asks only when a reader does.
- **Freshness follows the load:** 10 ms for each open run that is being watched, up to 1 s; and for five times as long the old digest is given out while the next is made. A few jobs are always shown as they are.
- **Rights** are checked by the keeper against its index, which the listing has just brought up to date. A request that comes with no listing goes by an index that is at most 2 s old.
- The client still visits a run that has no digest: one that is too large, between leads, or on a node of 0.6.0. That is also how it works with no cluster.

## Not built

| Option | Why not |
|---|---|
| One read of etcd's revision, in place of eight indexes catching up | In a real night every shard has changed since the last `ls`, so it would save requests only when there are few |
| Keepers make the digests themselves | They would pull every list and record to eight nodes |
| Summaries of all runs in the index | A year has 330,000. Each shard keeps 2 MiB of the latest, about two weeks of nights |

## Measured

On one host, at a load of over 100 on 32 cores; one run each.

| | Before | After |
|---|---|---|
| `ls`, median, with 120 jobs on 16 nodes and 200 people (`ls_visits_every_running_job`) | 31 s | 0.17 s |
| The longest `ls`; the longest `tests` | | 3.2 s, before the first wrong guess below was mended; 0.49 s |
| etcd's requests for one `ls`: 60 in a row, less what the cluster asks meanwhile; 12 nodes, 25 jobs | | 18.6 |

With 7 jobs on 8 nodes and 30 people (`make bench-standing`), the slowest of 60 took 0.13 s for `ls` and for `tests`, and 0.06 s for the page. A run with 900 jobs was stopped before it had figures: its 16 nodes took
about a third of a core each, with over a thousand sleeping tests, and that was more than the shared host could spare.

The reproducer failed for long. It counts all of etcd's requests around one `ls`, the cluster's own too, and allows 100. It counted 204. etcd's log showed that most were not the command's: nodes that start together made their indexes' rounds and audits
at the same moments for ever after, up to 200 requests at once. With a phase for each node, by its id, the count was 63 in one run. That was taken back, since `WholeNodes.RepairDoesNotWaitForTheLeaseOfASilentSteward` then failed:
it passed only when a round fell within its limit ([H945](bugs/H945-repair-waits-for-a-round.md)). With that mended, the phases were tried again, and repair was prompt on 400 seeds of 400.
They were taken back once more: with the new timing, seed 12 of `WholeNodes.KeepThemUnderUncleanFaults` met the first cause of [NSI1](bugs/NSI1-a-cut-off-node-keeps-a-spare-copy.md), which had to be mended first.

Now that it is, each node has its phase. An index that is not its steward's also skips a round if it has caught up in the last 7 s. The reproducer then counted 79, and held.
It can still fail on a busy host, where its count spans longer: 20 counts at random moments were 28 to 136 at a load of about 200. The build before gave 18 to 85, at a load of under 100.

## What etcd is asked at rest

By a log of every request, on 32 nodes. Each read goes to two members.

| Request | A second | Grows with the nodes? | Why it stays |
|---|---|---|---|
| The census | 32 | Up to 80 | A node learns of a new era by it, and then saves the latest write that it has seen. Rule 19 rests on both |
| Leases | 26 | Yes | Four renewals for each lease |
| A node's own health report | 20 | Up to 100 | The read finds a member whose disk hangs. The census would too, but not while the node lacks its proof |
| The members' checks of themselves | 32 | No | They decide when a member restarts or is replaced |
| The indexes' rounds, and the stewards' open runs | 18 to 30 | No | The rounds of deputies have been halved |

On 16 nodes with 120 jobs, the sum went from 118 a second to 108, in one run each. Nothing else could go without touching how nodes notice that etcd has gone back, so it was left.

## Wrong guesses

- "The entry that a digest begins with will do for all of it." If the run ended meanwhile, the client inside waited 3 s for a lead that was gone, and so did one `ls` in 144. Each lookup now reads the node's copy again.
