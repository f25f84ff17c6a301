# The seeded simulator

**The problem.** Three simulations drove the logic that is free of I/O: the scheduler, the input log, and proposals. But
claiming an epoch, recording, settling, replacing a lead, repairing and collecting are blocking code on threads, in
`src/node`, over a real vault. None of that was simulated, and it is where the promises are kept or broken.

**Options.** Compared by argument.

| How | Verdict |
|---|---|
| Model those drivers in the test | It would test the model. |
| Rewrite them as events in, effects out | Straight-line code becomes state machines, and the vault's syncs are still untested. |
| Pass a clock and a thread factory to everything | It touches every file, and `std::condition_variable_any`, `std::future` and SQLite would ignore it. |
| **Define `pthread_*`, the clocks and `fsync` in the test program** | Chosen. The shipped objects are linked unchanged, and their threads become fibers that the dice schedule. |

The only change to shipped code was to give the wiring a name (`Roles`), so that it takes any transport, store and engine.
The scheduler's simulation and this one share a `World`; all four share the dice and the loop over seeds.

**A crash** is that a node's fibers are never resumed. Nothing is unwound, so nothing is tidied up, as with SIGKILL. It
leaks, so each seed is a process.

**The disk** is real files in `/dev/shm`. `fsync` takes time, and then remembers the file's contents or the folder's
names. A power cut leaves only those. So SQLite's own use of syncs is tested along with ours. A vault in memory would have
been quicker, and could not have caught a skipped sync.

**Measured**, on a 32-core VM at a load of 40 to 80: 60 to 90 ms a seed, two fifths of it in the kernel and a fifth in
SQLite. One seed on 1,000 whole nodes took 52 s and 3 GB, so it is left out of `make test`.

## What it found

| Seed | Bug | Fix |
|---|---|---|
| 7052 | A run was accepted with too few copies of an input, and aborted when a disk was rolled back. Its steward then tried to repair it every 10 s for ever, and a node never freed its copy | A run with no answer gives up what is lost |
| 21212 | That fix dropped the name of an aborted run's record, and a result must never change | It drops only the holders |
| A scenario | After 10 s, two restarted copies of a log were believed without the third. If both disks were old, values that tasks had used were lost, while results that rested on them could be reused | All three must answer, or the run is aborted after 60 s |
| 106520 | A lead that had been cut off named its log after another had ended the run. The write did nothing and succeeded, so it took its values to be safe. The saved result was not affected | Naming fails unless the run is open |
| A scenario | A lead that reached etcd but fewer than two other nodes kept its runs until the partition healed | It lets its lease run out; now [the judge](health.md) sees to it |

The third was found by reading, and only then written as a scenario: 21,000 random seeds had not shown it. It needs two
old disks and a third replica away, all of one log.

For the last, handing the run over was the first idea. But that node may also be the run's steward, which is who tells
the next lead. Leaving the membership moves leads, shards and copies at once. It costs each node two pings every 2 s. On
nine nodes such a job is now acknowledged after a median of 14 s of simulated time, and at most 39 s, in 100 seeds.

## Wrong guesses

**That checking the answer would catch a log that is not synced.** It was missed in 2,000 seeds. A power cut that takes
the log usually takes every result that rests on it too, so the run starts afresh and agrees with its new log. Now a
logged value must never change once a task has used it, and seed 0 catches the bug.

**That two nodes cut off stall a job until they return**, as once seen on real processes for 9 s. In 100 seeds on nine
nodes, with the two cut off for good, the job was acknowledged after a median of 5 s and at most 15 s, against 3 s and
11 s with no fault. The cause is not known. Neither etcd's elections nor a client's connection is simulated, and both
are suspects.

**That threads need only their functions replaced.** The first run hung: libstdc++ skips the wake-up of a stop callback
while `__libc_single_threaded` is set.

**That a crash which does not repeat is the host's fault.** About one seed in 300 died silently, and passed when run again. A
core showed why: the worker pool had begun to name its threads, and the C library took the simulator's thread id for its own.

## Known limits

- Tasks are models. The joins that hand results over are shipped code; merging their bytes is not run here, nor are
  `src/engine`'s threads, the sandbox, TLS or the shipped client.
- etcd is one host that pauses and is cut off, and never loses a write. Its members' catching up is not simulated.
- Threads are switched only where they lock, wait or sync, so this finds no data race.
- A power cut loses all that was not synced: no torn or reordered writes. No flipped bits or full disks.
- At most two nodes lose their disks in a seed.
- It depends on glibc's and libstdc++'s insides, and is not built with the sanitizers.
