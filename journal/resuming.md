# Keeping checkpoints, and going on from them

## The problem

At 4659980 a job of 500 tests, of up to 80 s after a boot of 20 s, took 1.7, 2.3 and 4.8 times its bound on eight nodes with one killed every 20 s.
A lost node threw away all that its tasks had done. A lost lead cost far more than its own tasks. One cause was known; reading found five more.

| What a failover did | Now |
|---|---|
| A task that had logged a value failed at its next commit, since its log knew only the first lead | It asks again, at whichever node leads |
| A `Recall` went to every node but the new lead. Its own children were lent again, and stopped as orphans 20 s later | In a new epoch every node gives the root's children to the lead |
| A report that came before the new root had started was answered "unwanted" | They are wanted until the root is over |
| A lead that was replaced alive stopped its own children | It stops only the root |
| From the fourth epoch on, a dead lead was left until its lease ran out | A refused connection is enough in any epoch |
| A hundred leads aborted a run | A hundred in which no task ended |

By itself, that took the failed attempts of `test_tests_that_log_values_outlive_one_lead_after_another` from five to none.

## Where checkpoints lie

Only the last of these was built. The others were set aside by reasoning, and have no figures.

| Option | Why not, or why |
|---|---|
| In the holder's cache | A blob that is put twice is never retired, so superseded ones would stay. A holder's memory would go to others' runs. Nothing outlasts a restart |
| In three vaults | Syncs, an index and proofs, for what is replaced within seconds |
| Streamed from the task to the holder | The task waits for the network. A parent takes no more, so the boot would be lost with its holder |
| A file on the task's own node, which the holder reads | One more write to the page cache. Copying, copying afresh and resuming elsewhere are then one operation, and `down` and `up` need nothing |

Finding them by rendezvous hashing alone would have cost each task of a resumed run a round trip, so the owner is told instead.
A lost task is lent before all others of its run, to the first free slot. Among several, a node gets one that lies on it; waiting for that node would cost more than the copy.

## The interval

Three checkpoints of a root that kept changing 16 MiB moved 52 MB. They took 0.08 s on its node and 0.05 s on the holder, or 2.4 ns a byte. With TLS, by the nodes' own
processor time less their idling, it was roughly 5 ns. The host was busy. So the first comes after 110 times 5 ns for each byte, each later one after 110 times what the last cost, and none within 3 s.

**1% of the processor and a delay of 15 s cannot both be had above about 25 MB of changing state.** We chose the first: a test that keeps changing 100 MB can lose 55 s.

A UVM bench that grew by 3.6 MB/s took none at all: above 1.8 MB/s, the cost rises faster than a hundredth of the time. So after 15 minutes one may cost a twentieth,
which covers growth of up to 10 MB/s.

## Results

The same job as above, with no history, on a busy host, once: 398 s, or **1.13 times its bound**, with 20 kills, of which every second was aimed at the lead. The bound was scaled by the boot's time.
25 attempts went on from a checkpoint, and none failed or did without.
In the simulator, killing any of five nodes at any of ten moments of a job of 120 s delays it by under 8 s.

## Wrong guesses

- **Giving up a checkpoint after three failures in a row.** With sandboxes killed at random, a task soon lost all its work that way, and then its attempts. It now takes seven, of the ten that a task has.
- **"Nothing that is owed to the lead is ever orphaned."** A node that had only been invited, and answered a `Recall` too late, kept that run for ever. The simulator of whole nodes found it. Only running tasks wait now.
- **That `Spares` could go.** A result is not the last checkpoint of a task of under 3 s, and a pack has no memory. So they stay. Their removal was not measured.
- **That `IsRootWorthMoving` could go.** A root of many rounds still has much to repeat. It now counts from the last checkpoint.

## What is left

- A task that has forked takes no more checkpoints, and is not moved by a drain.
- A finished task's bulky memory is on its node alone. After 30 s its checkpoint is gone too.
- A lost task waits for a free slot, unless it may [preempt](preemption.md) another.
- A damaged blob stays in a holder's file until that is rewritten. A task that needs it meanwhile starts over.
