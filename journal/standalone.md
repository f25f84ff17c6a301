# Standalone mode: no daemon

**The problem.** Without a cluster, `tine run` must use every core, take under 300 ms from cold, and leave no process
behind. Yet `submit`, `wait`, `ls`, `logs`, `cancel` and `rm` must work from other processes, as they do on a cluster.

**Options.**

- *Start a one-node cluster each time.* One code path, but each run pays for credentials, a node process and sockets,
  and two commands at once would have to find each other's node. `tine run --nodes N` is this path, so it was measured:
  see below.
- *A daemon for each TINE_HOME, started on demand.* Runs would share the cores fairly. But it outlives the command, must
  notice a new build, and has an idle timeout to race with. Not built.
- *Each run is hosted by one process, and processes share only a folder.* Chosen.

**How it works.** `tine run` hosts the same engine as a node does, with no transport. `submit` forks a process that
does the same. The commands see either this or a cluster through one interface, `RunService`.

- A run has a host for exactly as long as its host file is locked. The kernel drops the lock however the process ends, so
  there is no process id to go stale, and cancelling is a byte in that file rather than a signal.
- The host saves the run as far as it has come: every 200 ms at first, later every 2 s, and only if it changed. That one
  mechanism gives `logs` on a running job, streamed text, and the steps of a run whose process was killed. `tine run`
  itself reads its text that way, so a pager that stops reading cannot hold up the job or its timeout.
- Garbage is collected only by a process that finds itself alone in the folder. A grace period was the first idea, but a
  long one keeps the space after `tine rm`, and a short one can pull an upload from under another process.

**Measured**, on a 32-core VM with a load average near 20, for a 2.3 MB program with five tasks; medians of 21, with
ranges.

| | ms |
|---|---|
| `tine run`, with no TINE_HOME yet | 87 (72 to 109) |
| `tine run`, with the program already stored | 68 (59 to 81) |
| In a later, slightly quieter minute: the same | 61 (53 to 72) |
| Then, `tine run --nodes 1` | 297 (239 to 377) |
| Then, `tine run --nodes 3` | 714 (529 to 1,025) |

The host at first checked the program again before starting the engine, to tell `refused` from `aborted`. That looked
costly in one trace. Taking it out changed nothing measurable (67 ms): the trace was noise from the load.

**What it costs.** Two runs at once each take every core, and the kernel shares them. A run's input log is in memory
until it is saved, and the client keeps the stdin that it has served: piping 200 MB through a program took 700 MB.
