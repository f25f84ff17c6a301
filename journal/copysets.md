# Where copies go: copysets and racks

**The problem.** Any two nodes may be lost. If three go before repair has acted, a run is lost only when those three hold one of its parts together. Such a triple is a *copyset*.
Each part was placed by a hash of its own, so nearly every part made a new one. On 400 nodes there are 10.6 million triples. A year of small runs would use 3% of them; and once a run's results
are spread over eight parts, 22%. Then almost any four failures at once lose something.

**The arithmetic.** With G copysets among T triples, f random failures lose something with a chance of about 1 − exp(−G·C(f,3)/T). Fewer copysets do not lower the *expected* loss: when one is
hit, all that it holds goes, which is 1/G of the data. They make a loss rare. The price is balance, since each node is in only 3G/400 of them, and fewer nodes to repair from.
These figures are calculated for 400 nodes; the fullest disk is from one random draw.

| Copysets | 3 failures | 4 | 8 | Fullest disk, over the mean | Nodes that a lost one is repaired from |
|---|---|---|---|---|---|
| One for each of 8 parts of 330,000 runs | 22% | 63% | 100% | 2% | 399 |
| One for each of 330,000 runs | 3.1% | 12% | 83% | 7% | 399 |
| 65,536 | 0.62% | 2.5% | 29% | 13% | 365 |
| **16,384** | 0.16% | 0.62% | 8.3% | 23% | 183 |
| 4,096 | 0.04% | 0.15% | 2.1% | 53% | 57 |
| 1,024 | 0.01% | 0.04% | 0.5% | 121% | 15 |

One particular run of 16 parts is lost to three random failures about once in 660,000 times, whichever row is chosen.

**Options.** Only the last was built.

| How | Verdict |
|---|---|
| Fixed groups of three, from a few permutations of the nodes | Perfect balance, but the table must be stored and agreed on, and is remade by every change of the cluster |
| The best ranked node, and its successors on one of a few rings | Balanced too. But a run is found without etcd by asking the best ranked nodes, and only one holder would be among those |
| **Reduce each key modulo 16,384, and rank by that** | Chosen. These are what other stores call placement groups. One line, and nothing is stored |

Repair takes the next node in the same order, so it moves a copyset and adds none. Runs stay where they are as a cluster grows, so each size that it has had adds some.
A cluster of under 47 nodes has fewer triples than groups, and gains nothing; it is also repaired sooner. Each node is in 123 groups at 400 nodes, and 49 at 1,000, where the fullest disk is about half over the mean.

**What an upgrade sees.** Old runs stay where they are, and are still looked for by their whole ids. A program or an input that was stored before is stored once more, on the nodes of its group, when a new job uses it.

## Racks

With `--racks`, a node is passed over while another of its rack has a copy, if some other rack has a willing node. So a whole rack takes one copy of anything, and with three racks or more no two racks take all three. In ten racks there are
7.7 million possible triples, so the chance above becomes 0.21% for three nodes at random, and 0 for any number within two racks.

A copy is never held back for want of a rack: with one of three racks down, the third copy goes beside another. When a third rack is there again, repair moves one copy of each such part. That ranks below every real loss.

The tests and the outside check lose one rack of three, with forked jobs. `make bench-lost-rack` loses one of ten amid lists, and [nothing was lost](measurements.md#a-lost-rack).
An earlier draft chose the rack first, and waited in vain for a list led there to save its progress, so it destroyed nothing. That list had probably ended before its first save; the logs were not kept.
