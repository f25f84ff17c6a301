# How a command joins a list

The kernel is in [command-kernel.md](command-kernel.md). This page is about what surrounds it.

## The problem

`Runner` was one class that assumed a static program which Tine had linked, and `Attempt` made a test's verdict and reported its coverage. A command has no snapshot, marks or pager.
A second path for lists would have needed its own verdicts, packs, timeouts, reports and replay.

## What we chose

- **`Runner` is an interface**, with `ProgramRunner` and `CommandRunner`. For a list, `Runner::Create` gives one that picks between them for each task, and starts a sandbox only when a task
  needs one. The engine and the replayer did not change. `TestPart::Conclude` now makes all of a verdict, coverage included, for both.
- **The root stays an ordinary task.** A list of commands gets an empty bench as its program. So forks, joins, steps and lending are what they were, and a list can mix both kinds.
- **The kernel and the images are in the list**, and not in `JobSpec` as first designed. Whatever a list names is already replicated, exported and kept private, so that took no code.
- **A test's `files` are an image that is never stored.** Its index is made on the node, and its bytes are read from the files' own blobs. An image for each section, made by the client, would
  have sent a shared file once for each test.
- **A timeout is the same mark in the log as a bench's.** Its number counts calls, where a bench's counts slices of ticks.
- **A list with commands needs a program of rules 15.** A node of level 9 drops the field that it does not know, and would otherwise have run the bench in the command's place, and passed.

## Choices that a user sees

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a script's `args` go | After its last word, as `"$@"` | After `sh -c SCRIPT`, the first becomes `$0` and all are ignored: twenty seeds would pass as one simulation. Appending only if the script lacks `$1` is a guess, which `awk '{print $1}'` defeats |
| A folder's time in an image | That of the newest entry below it | Its own changes whenever a file comes or goes beside it, as `--out` does. The clock starts after the newest time, so two runs with one seed would differ |
| Earlier results in the list's folder | Left out, known by their receipt | Leaving out only this run's `--out` misses the folder that `tine wait` fills, so each night would pack the last one's results |
| `outputs` that miss a file of `logs` or `expect` | Those are always delivered | The test would fail for a file that it had written |
| `PWD` | Set | cocotb's makefiles use `$(PWD)`, which only a shell sets |
| cocotb's, Icarus's and GHDL's errors | Searched for in a command's text alone | A bench that prints `ERROR: x.v:1:` on purpose passes today, and must go on passing |

Long files, checkpoints and large images are in [commands-on-a-cluster.md](commands-on-a-cluster.md).
