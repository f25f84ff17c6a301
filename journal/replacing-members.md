# The nodes replace a dead member of etcd

**The problem** ([H371](bugs/H371-dead-members-of-etcd-stay.md)). Copies were repaired, but seats moved only on an administrator's command. Two members of five went for good, and a minute later a clean restart of a third
stopped a cluster that had seven of nine nodes up. [We had decided](changing-a-cluster.md) against a controller because it "would also act while nobody is watching". That is when it is needed.

## The options

All were judged by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Drain the dead node | It would stay drained when it came back. And two members that are leaving are evicted early, which leaves three voters and is a state that a power cut cannot be proved out of |
| A steward decides, by the roster | A lease says nothing of a vote. A live node's etcd may not run, and one that cannot renew its lease may vote |
| Wait 60 s | The third loss in our reproducer comes at 60 s. Moving a seat costs one copy of etcd's database, so there is little reason to wait |
| **Any member that votes moves the seat, by what it hears of the others' votes** | It is the step that `drain` takes, as one write of the configuration, with no new format. So 0.6.0's nodes follow it |

A seat is moved after 30 s without a vote if its node is dead or has failed, after 90 s if the node is live, and after ten minutes if its member is catching up.
Only time in which the observer votes counts. Nothing is moved while another seat may yet get its vote, or while the node suspects [overload](overload.md). A newcomer that never voted is replaced first, since that evicts nobody.

## Why rule 19 stands

The state after a move is the one that `drain` and then `resume` leave, and the conditions are the same: etcd is proved, [the census is complete](one-history.md), and every voter has saved the configuration before this one.

A member that was replaced comes back with the old seats, on whatever disk. It may run only once [it is cleared](forgetting.md). The others ignore a node that has no seat, so it hears of no quorum; and the second proof needs reports from all five
of the old seats, of which three have saved the new ones and at most two are old. So it waits, until etcd or a peer gives it the configuration, and then it deletes its log.
`Reseater.MembersThatComeBackDoNoHarm` brings back two such members beside up to two old disks, with every other node down.

One gap is shared with `drain`. The newcomer does not wait until the voters have saved the change. A voter that dies in that moment has old seats on a sound disk, and so would be a third.

Where `drain` or `recover` has left three voters, no seat moves. At first one did, and the simulator then brought back two old disks among four voters. Nothing was denied, but etcd waited for `recover`, where with three it starts over by itself.

**What it cost elsewhere.** The administrator's folder can now be out of date without any command having been interrupted. `recover` chose among the members that the folder named, so it now asks the nodes who has a seat.

## Spreading the seats again

A rack that is down for 40 s loses its seats, and of three racks one then has three of the five for good ([H471](bugs/H471-replaced-seats-gather-in-one-rack.md)). Both options were judged by argument.
To refuse such a move would leave etcd a voter short for as long as the rack is down. So the move is made, and undone later by the step that `add` takes: while all five vote, one seat goes where fewer share a rack or a host.
The delay before that doubles, or a node whose member cannot run would cost etcd a voter for 90 s in every 120.

## Measured

`test_replaced_members.py` loses four of the first five members of seven nodes. With two of nine killed, the job after a third's restart at 60 s was taken (once, at a load of 229 on 32 cores); 0.6.0 refused it.
In a cluster of 0.6.0 with three of seven nodes upgraded, two dead members were replaced within 45 s, one of them by a node of 0.6.0 (once, by hand).

## Splitting `Member`

It had 909 lines. What it knows and what follows from that went to `MemberState`, which is given the time and does no I/O. The thread, the disk, the process and the counts of failed tries stayed.
