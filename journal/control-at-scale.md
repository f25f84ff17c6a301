# The control of 1,000 nodes

[The last run of 1,000 nodes](farm-again.md#1000-nodes) lost nothing, but its first start was quadratic ([H2500](bugs/H2500-the-first-start-is-quadratic.md)), and people waited for 140 s after a rack fell silent ([H2501](bugs/H2501-a-silent-rack-holds-up-listings.md)),
for 40 s after an overload and for 85 s after a power cut. The target was 30 s for each. **The start now takes 10 to 12 s, and the rack 30 to 35 s. The overload and the power cut take 45 s, and miss it.** [The manual](../docs/scale.md#1000-nodes) has the table.

## The question that one host cannot answer

With 1,000 nodes, 2,000 jobs and 200 people, what holds up listings and urgent jobs after each fault, and are they prompt again within 30 s? 1,000 busy nodes do not fit on one host, and the simulator had not shown the waits.

25 machines of 4 cores, with 40 nodes on each, proved too few: see the first row below. So the rest ran on 25 of 8, as before, with one more for the clients. In all that took about 240 core-hours.

## Every run

Each row is one run, and has all the changes above it. So **no change was measured by itself**, and the old build was not run again on these machines. Its figures were timed in windows of ten seconds, and counted a listing with unread runs as served.
Here `bench/farm/recovery.py` uses five, and counts only whole listings.

| Commit | First start, s | Rack, s | Overload, s | Power cut, s | What the trace showed |
|---|---|---|---|---|---|
| 0.7.0 | Over 60 | 140 | 40 | 85 | |
| 45177e10, on 4 cores | 22 | Never | Never | Never | etcd sent 15,000 messages a second to watchers, and reads took 0.5 to 1 s. 709 of the 2,000 submissions failed |
| a753065b | 10 | 55 | Over 60 | Over 80 | Readers queued for a keeper's 32 threads. One slow machine strained most of the cluster |
| 660a240f | 9 | Over 50 | | | A fifth of a machine's time was in `BlameLinks` |
| 14858f15 | 10 | 35 | 40 | 65 | After the power cut, stewards took 50 s to give back the runs |
| 09a7a5bc | 10 | See below | 45 | 45 | All 2,000 jobs were acknowledged and right. Only this run went on to its check |
| cc3449a7 | 12 | 30 | | | The rack's processes were stopped, since its network could not be cut just then |

In the run of 09a7a5bc, the rack's runs all had new leads within 25 s. But the slowest machine then saturated and began to lose connections, and it kept one shard's index. Until the power cut, 150 s later, listings took about 10 s and left a sixth of the runs unread.
Since cc3449a7 a deputy is asked too. **That has not been tried against such a machine.** Why the machine did not lose its duties was not traced, and the turns for reports may have had a part.

## What grew as a product

| Work | Grew with | Now |
|---|---|---|
| Writes of the census | Nodes, squared | A node that loses the race leaves a note, and the next winner hears all notes |
| `ls` visited each run that had no digest, over 32 connections | Readers, times runs whose leads are away | A keeper says which digests are *late*. A reader visits at most eight of those, and calls the rest unread |
| Each report of health goes to every node | Nodes, times those that complain | Exponential timers let a few speak at a time. A watch takes up its events together, 0.4 s apart |
| Weighing the complaints | Nodes, times reports, times complaints squared | n log n in the complaints, with the same verdicts |
| A watch listed everything again whenever its member was passed over | Nodes, times timeouts | It stays for 40 s, unless its member falls silent |
| A change of seats dropped every connection to etcd | Nodes, times members | Those that stay keep their connections and their order |
| Each catch-up of an index read a minute's changes | Readers, times changes | etcd leaves out the older ones, and a reader that needs no news takes no lock |
| Every node reviewed its copies every 15 s, and all at once on joining | Nodes | Every 150 s, and in turns over a minute |
| Every lead dialled every keeper for its first digest | Nodes, times keepers | They take turns over two minutes. Until then the time left is guessed without the last run |
| A steward gave out runs one write at a time | Runs, times a slow etcd | 32 in a write, and a lead that is back is told first |

The times are for 1,000 nodes. They shrink with the cluster, and below 32 to 100 nodes they are as they were. None of this touches what is acknowledged, or the proofs after etcd forgets.

## What waited on the wrong thing

- **The brake** held a silent rack for two more leases. Overload does not take a whole rack and spare the others, so up to two such racks or hosts are now let go at once, by a node that is not strained.
- **A run that only waits** had no worker to miss its lead, and etcd begins all leases afresh with each leader of its own. Where the lease is 10 s or more, a steward that finds a lead silent is now the first witness against it.
- **Verdicts** blamed the nodes that needed the silent rack most, since each accused eight nodes that accused nobody. If that would blame more than two whom nobody accuses, the accused are blamed.
- **Strain** rose with any three slow peers, which one machine of 40 nodes provides. It now takes three hosts.
- **Clients of etcd** came round to silent members whenever the others were late. The last two whose hosts said nothing now stay behind for 40 s.
- **A listing** confirmed recorded runs one at a time, each of which may wait for a silent holder. It does 16 at once.

## What stands in the way

| After | Measured |
|---|---|
| A power cut | Six members wait 10 s for the seventh on purpose, and vote at 12 s. Then the nodes use about 100 cores for 30 s, where they use 30 at rest, and over 40% of a machine's time is in the transport's threads. That looks like handshakes: a full node has over a hundred connections |
| An overload | Every lease is lost, so every node takes a new incarnation, and every run is written again |
| All three | etcd shares its machines with 40 nodes and their tools, at the same priority. With a tenth to a fifth of such a machine idle, a read took 0.1 to 1 s, where it takes 7 ms. A job needs dozens in series |
| A burst of 2,000 submissions | The slowest 1% of `ls` still take 18 to 19 s. Some wait out the limit of 15 s on a keeper. Turns for the leads' first listings did not end that, so it was not only their handshakes |
| The rack's return | Listings were slow for 35 s in the run of 14858f15. The returning nodes become stewards at once, with no index |

About a quarter of the machines' load is the benchmark's own: each sleeping tool's supervisor reads all of `/proc` twice a second.

Not tried: a higher priority for etcd, which needs a privilege; keeping an incarnation through a lost lease; fewer connections for each job; and a wait before a node that returns becomes a steward.

## Wrong guesses

- "Silent members of etcd are the cause." They were one cause of many.
- "Nodes need take turns only after a report has changed." Hundreds want to speak in the same second, before any has. A wait now begins when a node has something to say.
- "A host whose nodes have all lapsed is a lost rack." With one node to a host, that let every lapse through the brake, one at a time. A simulated scenario caught it. A rack needs three nodes, and those that were let go still count.
- "A keeper's index is as fresh as the listing." That may have come from a deputy. Readers then visited hundreds of new runs, and `ls` took 26 s in a burst.
