# Growing to a thousand nodes

**The problem.** A thousand nodes were known to start and to idle cheaply ([etcd-membership.md](etcd-membership.md)), but
none had run a job. `make bench-growth` gives clusters of each size the same regression, and reads every node's counters.
All figures here are measured, one run each, on a 32-core VM that other work kept at a load of 20 to 100. So trust the
counts, not the times. The final figures are in [performance.md](../docs/performance.md).

We expected trouble from idle timers and from the roster. There was none. Most of it was in what a job leaves behind, and in how
its program reaches the nodes.

## Threads and memory that stayed

A new node had 16 threads and 15 MB. After one job it had 36 threads for good, and 34 to 45 MB. A thousand of those are
more threads than the kernel's default of 32,768 process ids.

- The engine had a pool of its own, whose threads never ended, because sandboxes once died with the thread that started
  them. They no longer do. There is now one pool, whose idle threads end.
- Every node of a run looks for each block of the program in its own vault first, and that started eight threads. Now it
  starts one for each slot. At the end of a job a node has 21 threads, and 16 a little later.
- A node kept its last eight programs loaded. It now lets them go after 10 s with no run, so the first job after a quiet
  spell loads its program again.
- `malloc_trim` leaves the free top of every heap but the first. One node had 25 MB of anonymous memory, spread over ten
  heaps. The memory budget now limits their number and their tops.

## Connections from everyone to everyone

A holder sent a blob to two nodes and referred later askers to those, which did the same. So an asker walked down a
tree, and each 64 KiB block had another tree. A program is 65 blocks, and a connection costs 5 ms of CPU.

| One regression | Median node's connections | Median node's messages | Busiest node, MB |
|---|---|---|---|
| 100 nodes: a walk down each blob's tree | 128 | 1,576 | 31 |
| 100 nodes: one referral | 19 | 827 | 34 |
| 400 nodes: the walk | 288 | 2,114 | 479 |
| **400 nodes: one referral, and others if it fails** | **17** | **759** | **71** |
| 1,000 nodes: one referral, then the holder | 12 | 560 | 2,484 |
| **1,000 nodes: one referral, and others if it fails** | **30** | **934** | **355** |

Everyone asks the holder first in any case. So the holder now keeps the whole tree and names the source at once. It
remembers whom it has paired, and pairs them again. That costs it about 20 bytes for each copy of each blob.

Our first version kept the old rule that an asker whose source is late goes back to the holder and insists. On an
overloaded host many sources are late, and all those waiting below one give up at the same moment: the lead sent over 500
copies of the program. Now the holder names up to two more sources, from among the earliest askers, before it sends the blob itself.
A node is only ever sent to one that asked before it, so no ring can wait for itself.

Two designs were set aside without measuring. An asker could remember its last source and skip the holder; but two nodes
can then wait for each other. A fixed tree over the run's nodes needs no referrals; but its inner nodes would have to
fetch blocks that they never read.

## A stampede at the start

Just after one start of 1,000 nodes, one node had 746 connections and 31 MB. Each node checks that it is not cut off by
pinging its two successors. We believe that the newcomers' roster still listed only the first few nodes, so that all
chose the same two. A node now waits until it is in the roster itself.

## Impatience swamps etcd

A later change gave up on a silent member of etcd after 400 ms, where it had been 1.25 s or more. After it, all three large runs ended with
"etcd is unavailable", and in the one whose logs we kept, all 1,000 nodes had failed to renew their leases. Giving up means a new connection, so we believe that a
slow etcd got thousands of handshakes a second and never caught up; we did not profile it. The least patience is now 4 ms for
each node, and the next run on 1,000 passed. But when it killed 100 nodes on a host with a load of over 100, etcd still lost its quorum, and nodes had to register
again.

## Starved on a crowded host

Had the kills taken etcd's quorum, or was it starved? The benchmark kills two of five members at most; and on 16 cores, 1,000 nodes lost the quorum with no kill at all.
Linux shares processors equally among sessions, and each node is one. So among hundreds of busy nodes a member of etcd gets less than the 0.2 to 0.4
cores that it needs, whatever its clients do. Each row is one run of 1,000 nodes on 16 cores that others also used.

| Change | Outcome |
|---|---|
| None; no kills | The quorum lost 33 s into the job; 3,900 broken handshakes at etcd in 10 s; no answer |
| All nodes but etcd's in one session, and tasks at nice 19 | etcd was well, but the nodes' own threads starved: five leads, and no answer. A second try was no better. Dropped |
| Leases of 20 s for 10, and clients that back off from a slow etcd | The quorum lost. The nodes' transport, mostly handshakes, took 41% of the processors |
| And no probes of strangers | The quorum lost. The transport took 30% |
| **And etcd's nodes count as thirty sessions each** | The quorum kept, in this run and three more. But living leads were replaced |
| **And a silent lead on a crowded host is left to its lease**; cheaper handshakes | No false takeover. 51 s, and 62 s with a tenth killed |

The old pause between tries at etcd came only *within* a call, and a call to a slow etcd ends after one try. So there was no pause when it mattered. Now the pause comes
before each new connection, and grows with the failures in a row.

An owner's suspects travel with its leases, and every node probed every suspect twice a second. On an overloaded host many nodes are suspects, so all dialled all. We found that by
reading, after the profile. A node now probes on hearsay only those that it has lately heard from, and merely avoids the others for 3 s.

The rule for takeovers took three tries. To tell a killed lead from a starved one, we first asked whether it counted as silent, and then whether the ping had failed slowly. With either alone a
living lead was replaced (the first time, we did not see by which path), so it now takes both. The price is that a paused lead on such a host costs its lease, 20 s at 1,000 nodes; and the longer lease delays repair as much.

## What still grows

The lead has a connection to every node of its run, and answers one request for each hot block from each. Both are linear
in the nodes. Asking for many blocks in one message would cut the second. etcd's requests are linear too: they are the
renewals of leases, and a job adds next to none.
