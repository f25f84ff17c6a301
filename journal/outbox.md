# A log that is flushed for each line

**The problem.** Benches flush, or reopen, a log for each line. At 4659980 that took 10 to 28 times a plain build's processor time. Each `write` cost a signal, about 3 µs, and then a round trip to the
node, about 8 µs. Linux takes 0.5 µs.

**The roofline** is a copy of the line, and then what each byte of a file costs anyway (below). That is less than Linux's own system call.

Figures are processor seconds of a whole `tine run --out`, from `bench/scale/calls.cc`, on 32 AMD cores at a load of 60 to 100. They are single runs, and include about 0.03 s of start-up.

| | 200,000 flushed lines | 50,000 reopened | 200,000 on stdout |
|---|---|---|---|
| Plain | 0.17 | 0.18 | 0.16 |
| Release 0.3.0 | 2.27 | 2.51 | 1.55 |
| Only direct calls | 1.93 | 1.86 | 1.22 |
| Only the outbox | 0.69 | 0.84 | 0.71 |
| Both | 0.15 | 0.18 | 0.15 |

## No signal

| Option | Verdict |
|---|---|
| `--wrap=write` and the like | Benches wrap `time` and `write` themselves, and a name can be wrapped once |
| Define those functions in the runtime | A program's own, in an archive, would no longer be linked |
| Replace `mov` and `syscall` by a `call` | It writes in the red zone, which the C library's leaf functions may use |
| **Replace the `mov` by a jump to a detour** | Chosen. The detour sets the registers that the signal would have, and goes to the same entry. So there is still one path through the runtime |

The `syscall` itself stays, so a branch to it, or a site that is not recognised, still works by the signal. Only `libc.a` is changed.

## No round trip

| Option | Verdict |
|---|---|
| A buffer for each open file | Each read, `stat`, mapping, fork and way of ending must flush it, and a log that is reopened gains nothing |
| One buffer, for the last file | Two logs in turn would flush it for each line |
| One list of records, which the runtime sends | A task that has overwritten the runtime's variables would lose lines that it had flushed |
| **One list of records, which the node takes before any call and at a crash** | Chosen. The runtime never flushes, so nothing can be forgotten. A checkpoint saves it as memory |

It opens after six calls, so a tiny task touches no new block. To reopen a log, the runtime must also know that it exists, and its size. It remembers that of the files that it has changed, until the next join.

The root's text used to leave at each line, for the first 100,000 lines, and after that a hang lost up to 4 KiB. Now it waits in the outbox. To empty that by a timer would make memory depend on timing,
and the pieces by which two attempts' text is matched. To send it after so many ticks is repeatable, but a tick takes from 0.3 ns to 50 µs. So ten times a second the node only *reads* it, and the lead shows
those bytes and leaves them out when the real pieces come.

`tests/calls/random_writes.cc` checks all this against Linux, with forks, checkpoints and seven bad endings.

## A large waveform: missed

[long-files.md](long-files.md) has what was done about it later.

Large writes never paid much for calls. They pay for being kept. For 300 MB that cost next to nothing to make, a plain build takes 0.12 to 0.16 s, and Tine 1.2.

| Part | Share |
|---|---|
| The program | 6% |
| Three hashes: to name a chunk, to check memory as it is saved, and to check the disk as it is fetched | 19% |
| Fresh memory for the cache, and copies | 12% |
| Writing and syncing the vault's copy | 15% |
| Reading that, and writing and syncing `--out` | about 20% |
| The vault's index, with five insertions for each chunk; and the rest | about 28% |

One hash and the two synced writes alone are 0.28 s, so this shape cannot come below 2.5 times plain while a run is both saved and delivered.

- **Reading a file fetched its index blobs twice for each chunk**, and from a vault each costs a read and a hash. `ChunkFinder` keeps them. By itself that took the saving and fetching threads from 4,800 samples to 3,600.
- A file's chunks now tell the cache their positions, and so get huge pages from the start. The task's thread went from 680 samples in the kernel to 470.
- `O_DIRECT` took a synced write of 300 MB from 0.105 s to 0.03, in a model. Not built: a pack's chunks are not in the file's order, so `--out` would then wait for the disk for each.
  Writes of 2 MiB, and `fallocate`, gained nothing.
- Left: delivering from the run's cache while it is saved, which would spare about a fifth, and a row of the index for each stretch of a file.

**A wrong guess:** that FST would behave as VCD does. It writes a tenth of the bytes. Its cost is the writer's growing buffer, which is memory and not calls.
