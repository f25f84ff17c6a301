# An independent check of the new rules

Rules 3, 4, 7, 8, 10, 11 and 13 to 17 were rewritten or added for 0.2.0. A model that had written none of that code spent under an hour using them,
and read the runtime for likely faults. It looked for a run that is `ok` with other text or files than Linux gives, a write that is lost in silence,
an answer that varies, and a finished test that an aborted run lacks.

Each program was also built by plain clang, and all its text and files compared. There, a child that keeps everything is a call at its join, and one under `only()` is a Unix `fork`.
Programs that follow 4659980's docs were run on that release too.

## What was wrong

All are fixed, each with a test that fails without its fix.

| Bug | The run was | How it was found |
|---|---|---|
| [NPJ1](bugs/NPJ1-fixed-mapping-over-freed-pages.md): `MAP_FIXED` after `munmap`; trimming a `PROT_NONE` mapping | `ok` with a wrong sum; `failed` | Reading: the docs said "within a mapping", and the code checked only for the heap |
| [NPJ2](bugs/NPJ2-placed-write-taken-for-an-append.md): a write at a chosen place was appended | `ok` with a wrong file | Probes |
| [NPJ3](bugs/NPJ3-false-end-after-appends.md): the parent's position after appends | `ok` with lines unread | Probes, and random calls |
| [NPJ4](bugs/NPJ4-copy-onto-an-input.md): `copy_file` covered an input; a copy of a folder threw | `ok` with the wrong input; `failed` | Comparing with 4659980 |
| [NPJ5](bugs/NPJ5-stale-mapping-of-an-input.md): mappings and descriptors of an input that was then written | `ok` with old bytes | Reading: inputs never used to change |
| [NPJ6](bugs/NPJ6-false-difference-in-an-aborted-run.md): `replay --task` of an aborted run | Called different | Appends, an abort and a replay together |

Also, any program that asked for the local time had a warning about `/usr/share/zoneinfo/UTC0`. That is gone.

All six lie in what is new: appends, the working folder and `MAP_FIXED`. The rules that replaced guesses, for closures and frees, gave none.

## What held

| Area | Tried |
|---|---|
| Verilator 5.006 and 5.052 | `$readmemh`, logs and a stimulus file opened at boot, `$writememh`, `$fatal`, `$finish`, `randSeed`, FST on the first, and VCD and coverage on the second. All equal to plain builds, but for `$ftell`, below, and for the unflushed lines that a plain `abort` loses |
| Frees, on 5.052 with `--timing` | Classes, mailboxes, `fork` and associative arrays, handed from child to child with all their memory: equal. Two children on one model conflict |
| The examples | `regression` and `fault_campaign` equal their plain builds, with one hash on one slot, in 64 MiB and on three nodes with `--verify`. `hello` and `race` do as the guide says |
| Libraries | SQLite (rollback, WAL, an input as its database), zlib, zstd, GMP, libcrypto, libelf, Eigen, Boost's fibers with guard pages, GoogleTest's capture of stdout, `std::filesystem`, `pmr` |
| Races with a free | `vector`, `string` (in its own room too, and compiled as C++17), arenas, `realloc`, Eigen and four of Boost's containers each conflict or keep the store |
| Timers | Flags, `siglongjmp`, a watchdog in each child, and a signal every 200 µs during floating-point work |
| One answer | About 140 probes, rerun from their input logs on one slot, in 64 MiB and on three nodes, and replayed. No hash differed. Nor did one for 300 random wild addresses, or `--stack 64M` |
| Random calls on files | 60 runs of 400 calls in one task. The first difference in any was the error's number for a file named with a slash at its end. 400 runs with children: of the 210 that were `ok`, 204 were equal. In five a descriptor had each task's own position, as rule 8 says, and one was NPJ3 |
| Aborted runs | 16 shapes of night with two hung tests: every test that had ended had its text, files and verdict, once. On five nodes, with two or all of them killed and restarted, a night of 300 tests gave the same 637 files, and a cancelled one lost no test's own files |
| Limits and errors | A test that prints without end fails alone. First errors are found after a time stamp, with CRLF and on stderr, but not after spaces or a colour code |

## Where `ok` still differs from a serial run

The contract or [environment.md](../docs/environment.md) says each of these. They are the first places to look for a surprise.

- **A child that appends is told positions in its snapshot.** So an index of `ftell`s, taken by children that share one file, is wrong; 4659980 gave a conflict.
  To call a tell a choice of place was considered. But `fstat` and the C library's cached offset show the same number, so it would be one more guess, and a logger that watches its size would conflict.
- **A container with room of its own**, such as `boost::container::small_vector`, frees nothing when it outgrows that room. A sibling's store there is lost with no conflict, as at 4659980.
- **What a child writes to an inherited `tmpfile()`**, or any file under `/tmp`, is gone when the parent rewinds and reads it, as at 4659980.
- **Several descriptors on one output, not all with `O_APPEND`,** overwrite each other on Linux. Here a parent's follow the end, so more bytes survive.
- **An output with an input's name** is that input. Appending starts from its bytes, and a file cannot take the name of a folder of inputs. The changelog now says so.
- **An aborted run** has a file as its maker left it. What other tests appended is in their text.

We weighed the first two again, with a reader's buffer that `only(...)` drops, and left all three. Rules 4 and 8 define each result, and it is the same on every run. To call one a conflict takes a guess at
what the program means by a number or a copy, and those guesses were the cause of ten earlier bugs.

## Not tried, and not explained

SystemC, since Debian has it only as a shared library; Boost's fibers stood in for its threads. Nor flex, UVM, another processor, or a disk that fills.

Three thousand guarded fibers in the least `--memory` were aborted for want of it in four runs of four, where 4659980 finished. A later build finished too, so it seems to lie at the edge.
