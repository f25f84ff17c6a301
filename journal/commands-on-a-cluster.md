# Commands on a cluster: long files, checkpoints and large images

## The problem

[A command](command-kernel.md) kept every file that it wrote in memory until it ended, so a waveform of 5 GB aborted its run. It took no checkpoint and ignored preemption, so a lost node cost all its
work. And the client hashed an image of 8 GB for 10 s at each submission.

All figures are from an AMD host whose load was two to three times its cores.

## Long files

The kernel keeps the last 16 MiB of whole pieces of 256 KiB in the shared file, and asks the node to store the oldest. The node writes it to a scratch file of `OutFiles`, and punches a hole. So the pieces
spill and enter checkpoints by the code that a bench's files use, and a long output is renamed at the end, not copied. The blobs of a file that is removed, or not delivered, are retired at once.

The first version kept 64 MiB, which a node of 128 MiB could not afford. It also sent pieces to the spool, which gives nothing back until the run ends.
With no cluster and `--memory 512M`, a file of 5 GB peaks at 17 MiB of shared memory. That run took 66 s of processor time, against 31 s with the spool at a lower load, and 3.8 s natively: one run of each.

| Option | Why not |
|---|---|
| Send each write to the node past 1 MiB, as first designed | Every read of such a file is then a round trip, and a linker's files are mostly over 1 MiB. With a budget for the whole test, flows that write under 16 MiB never ask |
| Put the shared file on the disk | Mappings would work unchanged, but the kernel's heap and every pipe would be written back, and no disk has files of 2^62 bytes |
| Store without waiting for the node | The kernel could free a slot and use it again before the node had punched its hole |
| Always evict | A database that is read at random would move 256 KiB for each read. A piece that has come back four times now stays, which bounds the copying at four times the file |

A mapped file is never stored, since a fault there would have to be told from the command's own.

## Checkpoints

All of the kernel's state is in the shared file between two rounds of its main loop, so that is saved as bytes, and no structure of the kernel's has to list its members.

- **Stopping.** Code that runs where it lies is stopped by a signal, at any instruction. Translated code ignores the signal, since it comes back within 8 million ticks anyway. Unwinding it from any
  instruction would have needed a record for each instruction that we add.
- **A stop must change nothing.** The main loop restored a mask after `ppoll` and ran the thread in one round, so a further stop could have delivered a signal sooner. It now takes two.
- **Each process copies its own pages**, through the shared file. Reading `/proc/PID/mem` would have saved a copy, but needs the right to attach, which Yama can withhold. `pagemap` does not.
- **A region records what the host mapped**, since a file may leave its image afterwards. Merging two regions of zeros dropped the mark that one had been writable, which mattered to nothing before.
- **Nothing is logged for a checkpoint.** A bench logs that it may not be stopped short of one. A command's checkpoint has its count of calls, and is refused if the log has it time out earlier.
- **None is kept with the run**, since nothing can yet look inside a command.

Each of the thirteen flows in `tests/linux_commands` has one digest of its calls, files and memory when it goes on from at least ten checkpoints at random times, each in new processes and with empty images.

A wrong guess: the first test of a lost node gave its command a file of 70 MB, and waited 12 s for a checkpoint. The pace keeps their cost under 1%, so the first was due after 47 s.

## Memory

A command's memory was charged to its run like any bookkeeping. That had two effects which we had not foreseen.

- Six tests of 150 MB aborted their run on a node of 1 GiB, though each fitted alone. A charge was no part of the attempt's stake, so the budget saw no test that it could stop. Now it is, and they pass in turn.
- A run that holds a quarter of a node joins its children one by one, to bound their results. Commands and their images passed that mark at once. The held attempt gave up its slot, but only its thread
  waited: the command ran on, unmeasured. That rule now leaves out what commands hold, and a command waits for its turn before it starts.

## Large images

The client remembers an image's chunk hashes by device, inode, size and both times. It waits 20 ms before it reads, or 2 s on a file system with whole seconds, so a change during or after the reading has
another time. That trusts no clock, as git's comparison with its index's time does. Other inputs are still read each time: one may be written through a mapping, which need not move its times.

| With an image of 3 GB, on three nodes | Seconds |
|---|---|
| `tine submit` without it | 0.11 to 0.13 |
| `tine submit` with it, again | 0.23 to 0.28, and 16 KB written |
| `tine run` of `true`, without it | 0.8 to 1.7 |
| `tine run` of `true` with it, again | 8.6 to 8.9; with no cluster, 2.7 |

The rest is the holders reading the image back for the acknowledgement, all three from one disk here. That is promised for every file of a run, so we left it.

## Speed

Processor time of all of a test's processes, by `run_command`, in three alternate runs each.

| Change | Script flow | cocotb's makefile, with a test of 300 cycles |
|---|---|---|
| Before | 428 to 478 ms, 19,500 faults | 2.40 to 2.77 s, 120,600 faults |
| The sweep looks up usual lengths, and the cache's table is written before it is read | 340 to 389 ms, 18,100 faults | 2.34 to 2.71 s, 109,600 faults |

Natively they took 130 ms, and 2.05 s with 56,800 faults. The faults are all the table's. By samples, the sweep and the decoder fell from 35% of the script's time to 23%.

The node counted a test's processes by reading all of `/proc` ten times a second. With 800 processes on the host, its thread took 3.8% of a spinning test's time. It now reads its own children, and takes 1.0%.

What is left of a short cocotb test is its makefile's 72 processes. They have 260,000 blocks translated, and 96% of those because another process could run too, so that ticks count: `bash` after each fork, and
both ends of each pipe. We had guessed that doubtful pages were the cause, but a first stay that came 32 times later saved 1% of the faults, and was dropped.
