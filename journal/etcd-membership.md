# etcd's members, and who is alive

Figures are measured, with etcd 3.4.23 on a 32-core VM that other work kept at a load of 20 to 120.

## A member with an empty or old disk

Raft assumes that a member remembers its votes and its log. Suppose a write is on members 0 and 1 of three, 0 loses its
disk, and 1 is down. If 0 starts as it did the first time, then it and 2 are a quorum that never heard of the write.
etcd guards against this only when it can reach a peer at start. So an empty member must know whether this is the
cluster's first start.

| Option | Why not |
|---|---|
| A marker outside the data folder | A replaced host gets a fresh copy of its configuration, with no marker |
| Ask the others, and found anew if none answers | That is the very case above |
| Member 0 founds alone, and the rest join as learners | Member 0 has the same question; and early writes are on one disk |
| Always rejoin after a restart | Throws good copies away, and cannot work when all restart together |

We chose nonces (`etcd/charter.h`). An empty member draws one. When *all* members say that they are empty, the first
lists their nonces, and exactly those may start as voters. A member that is empty again has a new nonce, so it has the
others remove its old self, and comes back as a learner. The price is that the first start needs every member.

For old disks, each member syncs a counter every second and then tells the others. One that is behind what another has
seen of it is old. This is detection, not proof: it misses a copy under a second old, or one whose witnesses are all
down; [forgetting.md](forgetting.md) has the proof. Our first version passed its test for the wrong reason. A witness did not pass a counter on until its own next
beat, so etcd ran on the old log and crashed three times, which is another way into rejoining. The test now
fails if etcd panics.

etcd's log has checksums, but its database has none. So a member compares a hash of all keys with another's, when it
first votes and every five minutes, and rejoins if most members agree against it. Until then it can serve a bad value.

## The id of its old self

Three times in runs of the checker, a learner's etcd exited at once with no fatal line, was started again, and then did nothing until the node
started over, 25 s or more later. In one of those runs the other members' output survived, and showed them turning away the id that had just been *removed*.
A new etcd asks the others, in the order of their URLs, for the list of members, and takes whichever id is listed for its own URL. The first
had just restarted, and was still replaying its log. So the empty member ran as its old self, a voter. Those that knew of the removal told it to
stop; and when it was started again it had a log, but no peer in it.

That was also a hole in the argument above, though we never saw it change a value: members that lag would have counted its vote.

| Option | Verdict |
|---|---|
| Start only when every member lists the new id | One that is replaying its log answers peers, but not clients |
| Check the id afterwards | Too late, and it would have to be read from etcd's log or its output |
| **A URL that no earlier member had** | A random user name, `https://3f9a@host:port`. etcd compares it, and otherwise ignores it. A stale list then fails before any log is made, and is asked for again |

A test serves a stale list from the first member's port. It took 28.8 s before, and the old id was in etcd's output; it now takes about 2 s. A learner
that finds itself removed also starts over at once. Before, it waited for a timer, which a restart of the node would have lost.

## A full disk

Three failures in a row meant that the log was broken, so a full disk cost a sound log as soon as there was room to say so. A failure
now counts only if 128 MB are free and etcd did not complain of space. So a broken log on a full disk is given up only once there is room, which
rejoining needs in any case.

## When most disks are lost

Two disks of three leave no quorum to let anyone back in, for ever. All that can be done is to restore from the survivor, which
may lack the last writes. At first the nodes did that by themselves; it is now [the administrator's command](forgetting.md).

We first used `--force-new-cluster`. In its first test the cluster came back, but the test never saw, through the
members that rejoined, a key written just before the loss. Our explanation, which we did not confirm: that flag cuts the
log at the last commit index that reached the disk, and the survivor's database was ahead of it. `etcdctl snapshot
restore` starts from the database instead, and gives a new cluster id, which also tells every watch to list again. It
passes.

## Checked

A script ran 112 rounds on clusters of 3 and 7 nodes. Each round hit a minority of the members with a kill, a pause, an
empty disk, an old copy or a flipped bit in the log, and some rounds killed every node as well. A client counted by
compare-and-set through random members. It reached 12,648 in all and never read less than it had been promised, and
after each round all nodes were ready again within 7 s.

[changing-a-cluster.md](changing-a-cluster.md) says how members are moved, added and dropped.

## Starting quickly

`up` of five nodes mostly took 4.0 to 4.6 s. We suspected the election, but etcd's output showed four seconds of
nothing. A new member asks each peer about itself, allowing a second, and peers that are doing the same do not yet
answer. Now the first founder starts alone and the rest find it serving: 0.45 to 1.06 s over twelve starts.

## A thousand nodes

If each node watched every registration, a start would be a million events through the JSON gateway. We did not build
that. The nodes that run members condense the registrations into one key, at most once for each millisecond times the
number of nodes, and the others watch that alone.

With 1,000 real nodes, `up` took 5.1 to 8.8 s in three runs. Idle, the largest had 17 MB resident, and all together used
0.24 cores. etcd used 1.2 cores for 400 renewals a second, and up to 130 MB a member.

## Pauses

Pausing members for 13 s made healthy nodes lose their leases: 14 times in a cluster of 50, and 484 in one of 1,000.

- Every client failed over in the same order, so all ended on one member; and two paused members in a row used up a 5 s
  lease. Now the order is random, and a renewal waits a quarter of a lease for one member.
- We took the 484 for a stampede. But they came 7 s after a paused leader woke, and as we recall etcd revokes 500 leases
  in a batch, 16 at a time, with a 7 s timeout. So we believe that the old leader saw every lease as expired, and that
  its successor carried out all but its first 16 requests. Now a node that wakes from a pause of 2.5 s restarts its etcd.

After both changes, five rounds of pauses on each of 16, 50 and 1,000 nodes cost no healthy node its lease.

**A member whose folder is removed while it runs** went on voting for 30 s in a test, writing to files with no names, until etcd ended by itself. Its node now looks for the log
at each beat, stops it, and has it rejoin.
