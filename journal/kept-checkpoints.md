# Keeping checkpoints with a run

**The problem.** To look at the failure of a test of ten minutes took ten minutes, for each command. Its node had taken two hundred [checkpoints](checkpoints.md) of it, and thrown them all away.
Only the chosen options were built, so the others have reasons and no timings.

## One just before a failure that nobody foresaw

| Option | Verdict |
|---|---|
| Keep the last | It is up to 3 s before; with 100 MB of state, 55 s |
| Take them more often | Over the 1% that they may cost |
| After a failure, run the last stretch again on the node | It needs a slot, and delays the verdict or misses the record |
| **Take one at the call or the fault that fails the task** | Chosen. Its stack and its model are still whole there, and nothing is replayed, whatever its size |

A test that fails only by what it printed has none there, and starts from its last. To go back from a failure needs the stretch before it, so gdb has that replayed as it starts.

## Which to keep

Nobody knows how long a task will run, or whether it will fail. So every task thins its own as it goes: one is dropped when the gap that leaves is no longer than the time since, nor than 20 s. Ten minutes left 43.
They lie in a file with no name, in places that are used again. Standalone tasks took none before, and now take one when they have run for 200 times its cost.

A log can be far larger than the state, is saved anyway, and is seldom read again. So its chunks are only named, and are fetched if the task asks.

## Where

| Option | Verdict |
|---|---|
| In the trail | It passes through the lead |
| On the task's node, until it needs the room | A new way to find, guard and delete them; and gone with that node |
| **A pack for each task** | Chosen. Pins, privacy, quotas, `rm`, expiry and export needed nothing. The price is three copies of a cache |

They are packed in order of use, so a budget, or the end of the run, just stops that. A run that may have any waits for its last tasks'. Without that wait, a run of one test would never keep any.
It was 2 s, until a lone test of nine minutes with 10 MB of state kept none, under a load of 150. A failure now gets a twentieth of its own time more: 100 MiB needed 14 s.

## More than a node's loss needs

A node takes one every 3 s at best, and every 55 s with 100 MiB. The series now adds its own after 500 times the last one's pause, but no sooner than 0.75 s; and in a gap of over 20 s, after 250 times its processor time.
That adds at most 0.4%. A failure's budget went from 256 to 512 KiB a second, since 10 MB that do not compress need that for one in every 20 s; and the series' file from 1 to 4 GiB. None of these was timed apart.
With 100 MiB one earlier time still took 54 s. The file may have only a 32nd of the free disk, which was 14 checkpoints there, and the host was busy.

## A version, in place of the build

Not done. The tables are the members of a dozen classes, in no tagged encoding, and what they mean is in the pager's code. On the day that this was written, two other changes altered them.
A version that somebody forgot to raise would show a wrong signal, silently; the build's id costs a slower command after an upgrade.

## Wrong guesses

- **That the estimate of a checkpoint's size would do for the pace.** It counts the log, so a test that wrote 8 MB a second never took one.
- **That a replay could take checkpoints wherever it started.** It lacked the log's earlier chunks, and gave each one up. A time near one just visited took 22 to 29 s. Every test had passed: their replays began at the start.
- **That 2 s is enough to pack them all.** With 100 MB of state the run ended first, and kept none. Packing now stops after one of those seconds.

## Results

[gdb.md](../docs/gdb.md#how-long-it-takes) has the times. In one run of the full ten minutes, with 2 MiB of state, gdb was at the failure in 0.9 s and `peek` in 0.2 s, and 9.3 MB were kept, the log included: 16 KB a second.

Ten hours of 400 nodes of 32 cores are 460 million core-seconds. If a hundredth of that fails, at that rate it keeps 76 GB, and by its budget 2.4 TB at most. Passing tests keep 0.94 TB at most, until their files expire. Each is stored three times.

## What is left

- A large state gets a checkpoint about every half minute, so an earlier time, or the first step back, can cost that.
- A replay leaves checkpoints only after the one that it started from. A time just before that one is as slow as a cold one, which is probably the 19 s in that table.
- A checkpoint has the last 512 KiB of each open file. With a log that hardly compressed, a pass of two minutes kept none, probably since the first was over its budget.
- A task that moves to another node leaves its earlier ones behind.
