# Transient nodes

**The problem.** Every node was a member of the configuration, and so might hold a seat, a copy or an input log, and lead. By arithmetic, a tenth of 400 nodes lost at once takes about 15 copysets with it,
and includes a member of etcd 41% of the time. Spot machines and Slurm allocations go in just that way. Each new node also needed the administrator's keys, and kept its id for good.

## Options

All but the last were judged by argument, and not built.

| Option | Verdict |
|---|---|
| A flag on a node in the configuration | Each join is a change of the configuration, which needs a complete census, goes to every node's disk, and burns an id. Some sixty places that read the list of nodes would each need the flag, and one that lacked it would wait for ever for a spot machine |
| Not in the configuration, but with a node's key and its own lease | The least code. But that key can write to etcd, and so delete runs, and it would lie on a shared file system or in a machine image |
| One certificate for a pool, with the id in the hello | TLS would no longer say which node answers at an address |
| Standing nodes sign a key for each | Every node would hold a signing key |
| **Ids of their own, with keys issued beforehand, and no access to etcd** | Built |

## What follows from it

- **Nothing can be placed on one, by construction.** `ClusterView::live` never has it, so placement, repair, the census, the brake and the seats needed no code. The scheduler has one rule: checkpoints and a lead's spares go to `Keepers`.
- **A pool is a user.** Its certificate names a range of ids, and the users' key signs those too, so etcd admits none. `revoke` ends it with no new mechanism. A standing node answers a transient one only thirteen kinds of request.
- **Any standing node registers it,** and tells it who else is up when that has changed. It asks once a second. etcd sees one renewal for each half of a lease, and no watch.
- **It judges itself.** If its complaints counted, 500 spot machines behind one bad link would have a standing node declared failed, and its copies moved.
- **A lapsed registration stops no task.** Under overload nearly every lease is lost ([overload.md](overload.md)). The scheduler goes by silence, and the transport forgets an address only when its pool is revoked.

## What is left

A task that forks on a transient node lends its children like any other. If that node goes, the task is run again, and gets back the children that had ended; those that were running elsewhere may be lost with it. To lend only
to other transient nodes would tie a large subtree to the smallest pool. The tests of a list are the root's children, which belong to a standing node.
Hosts in one pool have no racks, and a replay on "other nodes" cannot tell that two ids were one host.

## Measured

In the simulator, once: 200 standing and 800 transient nodes of 16 slots ran 100 jobs, with half as many tasks again as slots. All 800 went at once. After 30 s every slot that was left was busy, no task had gone back by more than one
interval between checkpoints, no lead had changed, and nor had the configuration.
Our first scenario had only 2% more tasks than slots, and never came to the loss: 30 s after the jobs were submitted, 287 of the 12,800 transient slots were still idle. We did not trace why.
