# When jobs do not fit together

**The problem.** A node stopped the run that held the most, for good. So of jobs that each fit alone, some were aborted whenever they met, and were told to use fewer tasks.

## Options

The last two were built; the others were set aside by reasoning.

| Design | Against it |
|---|---|
| Start fewer runs on a small lead | Nobody knows a run's bookkeeping beforehand, and each node also works for every other lead |
| Pause the largest run | It keeps its memory while it waits, so all may end up waiting |
| Always stop the youngest | An old job that grows without end would first push out all the sound ones |
| **Reserve what is known at the start** | It covers only the job's description. It is 32 times the encoded size, as the shortest arguments need |
| **Stop the largest, and start it again later** | It repeats work |

A run is *crowded out* if the others on that node hold over a quarter as much as it does, and a thirty-second of the node. Otherwise it is to blame, and is aborted as before.
Without that margin, one small neighbour would keep a job that can never fit trying for hours.
Holes that other runs left in the heap are in no account, so they excuse a run too, but only once, since they may be its own ([H963](bugs/H963-a-job-is-blamed-for-the-holes-of-others.md)).

Standing back is a handover with a pause before it, so it needs no new state in etcd, and its answer is safe for the reasons that a failover's is. The pause is 2 to 6 s in the first epoch and doubles
with each, up to 4 to 13 minutes. It differs from run to run, since no lead knows what the others will start. The run keeps its place on its lead meanwhile, or the queue would fill the room at once.
A pause takes at most a quarter of what is left of a `--timeout`, down to the first epoch's ([H862](bugs/H862-a-run-sleeps-through-its-timeout.md)).
After 100 leads without progress it is aborted. A lead of an older release does not know the error's code, and aborts at once.
