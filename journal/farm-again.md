# Separate machines, again

## Questions that one host cannot answer

[The last runs](night-at-scale.md) were of 0.5.0. Since then came commands, skipping, the queue with its relays, strain, seven members of etcd and reading ahead, and none of them has left one host.
There a node that is down gives its cores to the others, no copy crosses a wire, a killed node loses no unsynced write, all processors are of one make, and 1,000 nodes do not fit.

| | Question | The smallest cluster that answers it |
|---|---|---|
| 1 | Does the night keep 0.90 with real power cuts, where it had 0.80? With lists of commands too? | 16 machines of 4 cores, as before, and one for the clients |
| 2 | Do commands and a model that skips give the same hashes on Intel and AMD? Does a checkpoint of one go on with the same bits on the other? | One of those |
| 3 | How fast is the 200 GB job written and read back (the target is 45 s; it took 120), and does it survive a destroyed node? | 16 machines of 8 cores, as before |
| 4 | Do 1,000 nodes take 2,000 jobs with 200 people polling? Do they recover by themselves from an overload, a lost rack, and a power cut that leaves one host down? | 25 machines of 8 cores, with 40 nodes on each, whose tests sleep; and one for the clients |
| 5 | Does the night keep 0.85 on 400 nodes, where it had 0.69? | 50 machines of 8 cores, as before, and one for the clients |

## Every run

[The manual](../docs/scale.md) has the figures and their methods. All are of the bundle of 9da19a466, which ran on machines that had none of Tine's packages; `tine doctor` found nothing that failed. They led to no change in the product.

| Cluster | Held for | Core-hours | Outcome |
|---|---|---|---|
| 16 machines of 4 cores | 25 minutes | 28 | Both nights were right, at 0.61 and 0.74. Intel and AMD agreed |
| 16 of 8 | 7 minutes | 16 | 200 GB was right twice, once with a machine destroyed. So was the storm |
| 25 of 8 | 22 minutes | 78 | All 2,000 jobs were right |
| 50 of 8 | 23 minutes | 156 | Both nights were right, at 0.61 and 0.64 |

17 of those core-hours were wasted. `crowd.py` asked for pages with no timeout, and four of its threads waited for ever on hosts that had been cut off or lost power. Shutting their sockets let it go on to its check.
`farm_night.py` now checks a first night's answers too, which it never did.

## The nights are no better than they were

| Second night | [Before](night-at-scale.md) | Now | What else differs |
|---|---|---|---|
| 16 machines | 0.75 and 0.80 | 0.74 | The tests have half the length, and a third of the lists have commands |
| 400 nodes | 0.69 | 0.64 | Nothing but the machines and the draw of the faults |

With one run of each, on other machines, we cannot tell whether Tine got slower. We had hoped that the gains of [the simulated night](whole-night.md#the-tail-with-history) would show, and they do not.

**16 machines** had no tail to speak of. Of the 26 points that were lost, the machines' hosts, tunnels and services took 7, nodes and etcd 7.5, and idle cores 5, of which a machine that is down accounts for 3.
Tests and jobs that fork took 4 points more than natively. Commands cost no more than benches do. So the machines and the time that they are down use up the tenth that the target allows, and Tine's own costs come on top.

**400 nodes** were busy until about 243 s, which would have been 0.71. Five jobs ended from 250 s on. The last was one whose long test had been preempted for 81 s, and then lost its node at 240 s. The next lost its lead four times,
as two machines were cut in turn. Tests took 1.13 times their native time, against 1.11 before; that includes paging and checkpoints, and we did not take it apart. About 2,200 were preempted, or one in seven, as before.

In the 400 nodes' logs, 42 of the 1,254 runs are said to end twice, always with the same status. In the one that we read, its lead took it up again a quarter of a second after its end, and had finished with it 0.2 s later. We did not look for the cause.

## A false alarm between Intel and AMD

GHDL and the Python flow at first gave other hashes on AMD. `tar` had rounded their files' times to seconds, and a command's clock starts after the latest of those. With the rounded times, Intel gave AMD's hashes.
The runs that moved by checkpoints had been packed before the copy, and agreed at once. `two_processors.py make` now rounds the times itself.

## 200 GB

Reading back took 120 s before, and 111 now. We had expected reading ahead to do more. Neither the wire nor the processors are the limit: a node receives under a third of what plain TCP does, and 4.2 to 5.6 of its 8 cores are idle.
Nor is spilling, it seems, since the storm spills nothing and receives 128 MB a second. Our guess is that each task waits for its reads in turn, in its slot. More slots than cores would test that, and were not tried.

## 1,000 nodes

Neither of these loses anything, and both end by themselves. They were found too late to change the protocols safely, and are open as [H2500](bugs/H2500-the-first-start-is-quadratic.md) and [H2501](bugs/H2501-a-silent-rack-holds-up-listings.md).

**The first start is quadratic.** The census is one key, which each node reads, changes and writes back if nobody else has, and it tries again at once if somebody has. The start took 550,000 transactions and 775 core-seconds of etcd, or about half the square of the nodes.
A minute in, 242 nodes were not ready. A job that was submitted at 10 s was refused, with advice to start or remove four members that were up and had yet to win their turn. `recover` takes a census too, so it should be as slow. The power cut did not.
A key for each node, or a random pause after a lost write, should mend it.

**A silent rack holds up readers for two minutes.** 54 of the 65 listings that began in the first ten seconds failed, most of them by our limit of 120 s, and eight nodes that were in touch were judged to have failed. Jobs went on ending meanwhile, and no urgent job was refused.
Such a loss is braked for three leases, which is 60 s here. But the waits ended only as the rack's two seats in etcd were moved, after 90 and 112 s. So nodes may be spending their time on members that are gone. That was not tested.

After the overload every node took a new lease. After the power cut, etcd's six members voted 13 s after their start, and the seventh seat had moved 50 s later.
