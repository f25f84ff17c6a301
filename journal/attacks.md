# Attacks by people who had not seen the fixes

**The problem.** At 1d053b8 our tests, simulator and checker all passed, and outsiders then broke the gate in some thirty ways. Mending
those would show nothing about the next. So each pass below was made by someone new, who had the source, the manual and a build, but not the
history, the journal or anyone's findings. Each had about twenty minutes to read for weak spots and aim at them, on the real command.

Grade **A** is a result that is lost, changed or denied, a wrong answer, or a false value in a debugger. **B** is a lasting stall, a false
conflict or failure, or a hang that escapes `max_ticks`. Only what was reproduced is counted.

| Pass | Commit | Aim | Tried | A | B |
|---|---|---|---|---|---|
| 1 | 2fba161 | Answers | 65 programs, 18 hangs, 19 sets of flags, 35 peeks, 18 random fork trees | 6 | 5 |
| 1 | 2fba161 | Timing in results | 26 random programs on 1 to 5 nodes, 8 of them under faults; 720 overruns; 45 peeks | 0 | 2 |
| 1 | 62afba3 | Storage | 17 aimed scenarios, 101 random faults of files | 7 | 2 |
| 1 | 62afba3 | etcd | 12 aimed scenarios | 6 | 3 |
| 2 | c92bc4b | Answers | 115 programs, 12 sets of flags, 55 peeks, 14 random fork trees | 3 | 4 |
| 2 | a55414d | Storage | 4 aimed scenarios, with no job in flight | 2 | 1 |
| 2 | a55414d | etcd | 11 aimed scenarios, with few jobs | 4 | 1 |
| 3 | a55414d | Answers | 63 programs, 27 hangs, 30 peeks, one Verilated model | 2 | 1 |
| 3 | b1fbe8c | Storage | 26 damaged logs, 45 paused leads, 14 pairs of spoilt vaults under load | 1 | 0 |
| 3 | 485a2a8 | etcd | 6 aimed scenarios; 49 random episodes beside 1,744 runs; 86 wrong bytes | 3 | 1 |
| 4 | 47e3697 | Answers | 130 programs, 100 peeks, 7 blames, 3 gdb sessions | **0** | 2 |
| 4 | 0e5e4f8 | Storage | Misplaced pages and logs, damaged spills, full disks; 128 random faults of files beside 1,917 jobs | 2 | 4 |
| 4 | 0e5e4f8 | Network | About 30 lasting or flapping faults of links and disks, and 3 random runs: 6,813 runs in 30 clusters. No replays | **0** | 5 |
| 5 | a75cfab | Answers, after the redesign of paging and joins | 1,050 generated programs, each against a model under three settings; 164 peeks | **0** | 1 |
| 5 | 05b5893 | Storage | 182 runs under damaged vaults, logs and spills, full disks and kills; 28 replays. No I/O errors or unmounts | **0** | 3 |

**The passes on answers and storage have come to one that found nothing of grade A. Those on etcd have not.** Only one aimed cuts, closed ports,
and slow or hung disks; its five stalls, and their fixes, are in [health.md](health.md#the-probe-was-not-like-the-work). No pass saw timing leak into a task's result.

## Grade A

| Pass | Finding | Cause |
|---|---|---|
| 1 | `peek` and gdb showed false values for a static that holds a pointer and is never read | The optimiser deletes some of its stores, and keeps the variable |
| 1 | `peek table` showed a library's variable when the program's was a local | A name was looked for everywhere |
| 1 | After a leaked `#pragma pack`, `only()` and reducers dropped everything | The options crossed into the runtime with another layout |
| 1 | `only(x)` dropped the other members of a struct that is also a range | Being a range won over being an object |
| 1 | A child's `open` of an inherited `fstream`, and its writes to a closed stream's buffer, were lost (two findings) | They were left out as [bookkeeping](library-bookkeeping.md) |
| 1 | With a site's etcd, one wrong byte in one node's `cluster.toml` **purged an acknowledged run**, cut runs to two copies, or hid them (three) | Its checksum was skipped, or did not cover that value |
| 1 | A holder that missed `bin restore` denied the run, or put it back in the bin, where it was **purged** (four) | A stale mark of the bin was believed |
| 1 | One wrong byte in an etcd of one member made `ls` omit a run (found twice) | A listing left out what it could not read |
| 1 | One slow clock expired an imported run at once | It had only that one recent time |
| 1 | On four nodes, two old disks gave a run **a second answer** | They were most of three members |
| 1 | A blank node beside an emptied etcd, or in a cluster that had grown, denied runs (two) | A first era had [no census](denials.md) |
| 2 | One inline function had two addresses | The pass renamed it in marked files |
| 2 | `swscanf` merged 1 and 256 to 257 | It had no marks, as marks.md had admitted |
| 2 | Children together passed `heap_bytes` | Each was given all that remained |
| 2 | One wrong byte while the other holders were down left **a copy that counted and was gone** | Repair unpinned a file that it could not mend |
| 2 | A full disk hid rot for ever | The scrubber could not record it |
| 2 | Pauses and one wrong byte in a member's log gave a run **a second answer** | A [hidden restart](hidden-restarts.md) skipped the proof |
| 2 | A site's etcd that was restored during a pause, or had a wrong key, denied runs (two) | The proof did not cover those cases |
| 2 | A site's etcd is restored, one holder has an old disk, and the other two are down: "no run" | The proof went on without two nodes, and an old disk [passed for a sound one](absence.md) |
| 3 | `peek` showed one member of a static as all of it | The optimiser splits statics; our first fix had covered only integers |
| 3 | Text in a logger behind `cout` was lost | Only the library's own buffers were flushed |
| 3 | A job that began on one node kept its input log there as the cluster grew | Only a change of its replicas moved a log |
| 3 | A paused node repeated an `rm` after the run had been restored | A request [did not say what its client had seen](late-requests.md) |
| 3 | After an interrupted `add`, one old disk gave a run **a second answer** | Five nodes believed a lone member of etcd |
| 3 | The loss of two disks undid a `bin restore` | It had succeeded on two |
| 4 | Swapped, cut or old pages of an index left **copies that counted and were gone** | A checksum [travels with its page](misplaced-bytes.md), and small blobs were not scrubbed |
| 4 | A job took **another job's input log**, and was acknowledged | Frames named no run |

## An attack on the fixes for stale state

A reader who had written none of it read the proofs at cb8a028, and staged each suspected hole on real nodes. Thirteen were real: NK1 to NK13 in [the list of bugs](bugs/README.md).
None gave a second answer or destroyed a copy. Four took jobs beside an old history, five came of a damaged entry, three expired a run early, and one stopped the cluster.
**A test that asks for `cluster status` puts the configuration back**, which had hidden that one. These held:

- Three seats and five nodes, after an interrupted `add`. Two members got old disks while the third was cut off, and a paused node kept its connection to that one. Six tries, at several delays: its connection to a second member shows the break.
- Nine nodes, with two members down and two old disks from while a job ran. The cluster waited for the fifth member, and the job kept its answer.
- One node grew to five while a job ran, and then got its disk from before. It answered nothing alone, even to a user with the first folder.
- A site's etcd went back to before all three holders of a run were replaced, and two of their successors were emptied. `ls` and `import` gave 4 until the third was up, and no run was lost.
- A damaged entry was mended from an old disk while the run's true holders were the only active nodes. With others to choose from, that is [NK11](bugs/NK11-mended-from-an-old-copy.md).
- Two members were cut off and a third's disk hung. No job was taken, but the one `recover` that was tried said that etcd had a quorum.

A second reader attacked the fixes for those, at 5c6837c, and staged what the first had left. Four were real: NNG1 to NNG4. One lost a run, and came of a new fix; none gave a second answer.

- This held: a site's etcd of three members, with one node of four down. It had twelve kills, clean stops under TLS, or pauses, one member at a time, or twelve rounds of moving its leader. A job ran after each, and no election passed for a restore.
- Read, and not staged: etcd's start-over by itself, the correction of wrong bytes, a holder's entry into an era, the copying of a proposal, and a change that etcd forgot. We found no hole in them.

## An attack on the fixes for captures, copies, readers and indices

It found three wrong answers ([NNF1](bugs/NNF1-index-twice-under-only.md), [NNF2](bugs/NNF2-moved-handle-released-twice.md), [NNF3](bugs/NNF3-drained-reader.md)), and valid programs that now
conflicted or failed ([NNF4](bugs/NNF4-free-wrote-neighbours.md), [NNF5](bugs/NNF5-guessed-releases-failed-valid-programs.md)). All were repeatable. These held:

- Children that wait for an `xalloc` index, with text, files, reducers, inputs and clocks, in second tries, failing or unjoined (`spread/children_wait_for_stream_indices.cc`). Also in `replay` and `debug`, with and without a trail, and with nodes killed.
- One index asked for from 200 forks down, which starts each task again just once; and 3,000 children that each ask. 200 kinds of facet: the classic locale is made before they are numbered.
- `kHasWritten`, after 200 MB of unmarked changes that were undone, or all but one, with and without `--memory 64M`. The table of copied bytes is in the task's own memory, so nothing outside can reach it.

Rule 4 still departs from its first wording, in which a free wrote one byte. A store to the very bytes that a sibling copied and freed now conflicts, even if that copy is never used. At `-O0`, any load in a function that frees counts as a copy.

## An attack on the fixes to the scan, ticks and link

A reader who had written none of them compared programs with plain builds and with cb8a028. Five bugs were real, NNC1 to NNC5, and four came of fixes. Two gave wrong values: ticks in assembly that is read, and a vector of offsets.
Three stopped valid programs: sound trees of forks under a cap, mbed TLS, and compiled code that takes a label's address. Only the last pass found nothing, and it was small: the last item below. These held:

- Lua, SQLite, GMP, MPFR, zstd, LZ4, xz, bzip2, libsodium, GSL, FFTW, CaDiCaL, Expat, ICU and parts of Boost gave a plain build's text across forks and joins. So did a Verilated model and Fortran's `random_number`. Children that each parse with yaml-cpp conflict, rightly, on its counter of nodes.
- Over 50 Debian archives were scanned whole, 36 of them stripped too. Only mbed TLS was refused. Numbers that cover the code at every seventh byte, as data, immediates or displacements, got nothing refused.
- 32 of 33 ways to link kept the wrappers of zlib and the C library. The other, a link to `libc.a` in another folder, is refused with a message, as it was.
- Random stores, copies and atomics gave the same steps in 64 MiB, 88 MiB and 2 GiB. The closer count of memory aborted no sparse or deep job that cb8a028 ran.
- Ten containers with allocators of odd sizes and alignments conflict when one child grows them and another stores.
- Ten uses of a child's stream or mapping, and seven time zones, gave what the manual says, or a clear failure. A capped recursion of forks had the same steps on one node and on three, and replayed.

NW2, NW8 and ND2 were not attacked, and W18's new abort was only read. Nobody has attacked the fixes of NNC1 to NNC5.

## An attack on large jobs and the new bounds

Another such reader went through every user of a run's parts at 6025a77, for one that forgets a group's files or the job's own. None does. It found NND1 to NND6, none with a wrong answer or a denial. These held:

- The simulator's tests with every job made large: 120 unclean seeds, 40 further ones and the scenarios. Three scenarios crash in their own code, which looks for the program in the entry. The 1,000 clean seeds were stopped after 400 s, with none failed. `scripts/sweep large` now does this, and seeds 1,000 to 1,399 pass at a4e550c.
- On real nodes, with 150 inputs: etcd and two disks put back; the lists rotten on two holders; two nodes removed after a run with the same inputs was purged. All are in `tests/durability/test_many_inputs.py`.
- `make promises` with `--kinds large`, on six nodes: 30 jobs and a dozen faults, with the copies of each input counted on the disks.
- Four nodes of seven were removed in turn under 51 jobs. No job failed, no lead changed, and no era began.
- A job with 2,500 inputs and 5,000 outputs ran and was exported, on nodes of 256 MiB.

Read and not staged: if all three copies of a group's list are lost, its inputs are not repaired until the run is imported again.

## The later fixes to the vault and the engine

A reader who had written none of them read each, and staged what looked weak. One was real: [a stopped reader aborted runs](bugs/NNH1-stopped-reader-aborts-runs.md). These held:

- `rm` was killed some 70 times on a full disk, beside a run that shared thousands of files and chunks. That run stayed whole, and so did the removed one when it was run again.
  The kills fell between the deletions of the manifest, the files and the blobs, but none left half a file. If the disk fills again just after such a kill, the reserve is gone, and `rm` says that the disk is full.
- A run of 12,000 outputs was purged while one node's disk was full. Its space was free in 6 s, and a run that shared its files needed no repair.
- Three nodes shared one core with nine busy loops. A job that read stdin and the clock changed its lead three times, lost a minute by that, and gave the right answer.
- `tests/outside_check/home.py` cut the power five times after NNH1's fix, and lost nothing.

Only read: NJ2's and NT2's changes free nothing that is pinned, or that an unproved part may need. But with NT2's, two slow newcomers to a run that has lost a part could keep ending each other's repair.
K47's verdict is still a comparison between nodes, though a node's own line in `cluster status` is not. We found no fault in K44's rule, and staged nothing for it.

## Closures, again

34 ways to change a capture of a closure that cannot be copied, each at `-O0` and `-O2`, and compared with cb8a028. No valid one that worked there failed. These held: `string`, `vector`, `deque`, maps, `unique_ptr`, `shared_ptr`, `weak_ptr`,
`function`, `any`, iterators, `span`, string streams, and a `variant` of a `string` or a `shared_ptr`. An `optional` was destroyed twice, even of a `shared_ptr` ([W19](bugs/W19-writes-lost-in-silence.md)), and so is a handle that a child closes ([NNK3](bugs/NNK3-closed-capture-closed-again.md)).
Reading the analysis found [NNK1](bugs/NNK1-owner-reached-through-a-base.md). The table of copied bytes was only read, and file streams were not tried.

## Ordinary programs and the debugger

A reader who had written none of the code compared some 200 small programs with plain builds and with 04c87ab. NNR1 to NNR9 were real. Four were false answers of `peek` or `blame`, and two were readers that a join tore in silence.
Three stopped valid programs: two came of new fixes, and random trees of forks that hand file streams on found the third. These held:

- A Verilated model with classes, queues, DPI, `--timing`, coverage, VCD files, `$fscanf`, `$readmemh` and `$fatal`, under `only(...)` and merged. It replayed, and gdb agreed with `peek`.
- HDF5, BuDDy, MiniSat, PicoSAT, Crypto++, libgcrypt, Tcl, Capstone, libpng, Snappy, PCRE2, Jansson, libconfig, Abseil, spdlog, GoogleTest, and Boost's iostreams, log, filesystem, options and fibers.
  Children that each use RE2, GLib or Boost's regex conflict, as at 04c87ab.
- Forks inside a `ucontext` or a coroutine, and children that yield to their parent's scheduler, as SystemC's threads would.
- 12 runs of 1,500 to 2,500 random calls on descriptors, `FILE`s and `fstream`s, with forks between them. Only `tellp` on a stream that appends differed, since a fork flushes it.
- Ten random trees of forks that changed containers, string streams, locales and memory streams. Two gave the same hash on three nodes of 64 MiB, but took 15 to 30 times as long on a busy host.
- Some 30 sets of flags for the linker and 11 for the compiler, after K24's list of labels. `--shuffle-sections` with a fresh seed makes that list wrong.
- Thread keys that children made for OpenSSL, Tcl, Boost and 900 pools; and 35 kinds of capture, once NNR5 was fixed.
- Ticks in files of assembly kept their values, with macros, `.rept` and eight sets of flags.

Only read: W18's abort, NNK1, NNK2, NNC1 to NNC3, NNC5, NNF1 and NW8. NND1 to NND6 and NW2 were not looked at.

## An attack on the last fixes to the compiler and to streams

Four bugs, three of them silent: [NNZ1](bugs/NNZ1-ticks-changed-files-of-assembly.md), [NNZ2](bugs/NNZ2-ticks-changed-assembly-that-is-measured.md), [NNZ3](bugs/NNZ3-a-logged-member-was-merged.md) and [NNZ4](bugs/NNZ4-a-seeded-shuffle-was-refused.md). These held:

- 18 other flags for the linker, `-r`, `strip`, and CMake with a file of assembly. The list of dependencies names no scratch file, and a second build does nothing.
- 22 programs whose siblings reopen, format, replace or destroy one stream, in either order, or close one from `fopencookie`. None is worse than at 04c87ab.
- Captures whose base class, virtual function or tail padding holds a handle, with the destructor in another file. Thread keys that children make, share and delete.
## Waits without a timer

A reader who had written none of it attacked the fixes of NNI2 and K55. Jobs that waited for a replica [held up their leads](bugs/NNX1-waiting-jobs-hold-their-lead.md), and NNX2 to NNX4 were found beside that. None lost a run or changed an answer. These held:

- Some 280 jobs on five nodes of 64 or 128 MiB, with nested rounds, bulky text, logged calls and more data than memory. Two nodes at a time, mostly with the lead, were killed, paused or cut off. None hung.
  One with nested rounds was aborted for its bookkeeping, on 64 MiB that three jobs shared, before [K51](bugs/README.md)'s last fix. That was not traced then; see [NOE1](bugs/NOE1-waiting-tasks-crowd-out-a-run.md).
- Five answers of 35 MiB that competed for a disk of 96 MiB, with each purged as it ended. A log that outgrew the room left no stray copies. `cluster add` ended a wait for room, and the full node could then be drained.
- `rm` with a holder paused took under 2 s, and named it.

Only read: a `DropLog` names only a copy that etcd was never asked to name, and a late `NoteRemoval` yields to a restore. Any user may send `SpreadRemoval`, but it acts only on a run that is in the bin.
We saw no hole in `SearchForRun`, NNI4 or NNP1. NNP2's wide dial does not help with hosts that accept a connection and then say nothing. NJ2, NT1, NT2, NNB4, NNH1, NNI1, NNI3 and K47 were not attacked.
## Marks, notices, tombstones and hand-overs

A reader who had written none of them read the later fixes to etcd, and staged what looked weak on real nodes. Two stalls were real, and both came of those fixes: [NNW1](bugs/NNW1-election-in-a-full-etcd.md) and [NNW2](bugs/NNW2-one-unreadable-tombstone-stops-the-cluster.md).
No run was lost or denied, or got a second answer. These held:

- A site's etcd of three members, with a node down: 14 bursts of up to four elections, with compactions between; and its leader killed or paused 16 times under 164 jobs. No job failed, and no era began.
- Runs were restored, purged, imported and purged again, with a node down for part of that. Two restarts of the site's etcd and one of every node then began no era, and a job in flight ended well.
- Of seven nodes, two dead members were removed at once and a third was replaced. A power cut then aborted no job.
- Five members with one or two cut links, a drain, pauses, or a member that no other reached. etcd's leader moved four times at most, and then stayed.
- Twice each, on five nodes: `recover` from one old disk; from that and then from another member; from an empty disk; and with three members, and then a power cut. When the rest came back, all were ready and every run was kept.

Only read: NNT3, NNU2, NNM1, NNM2, NNJ1, NNL1, NNO2, NF2 and NX7. A site's etcd with restricted permissions, a slow disk or more than six nodes was not tried.

## Still open

[The list of bugs](bugs/README.md) has every one, with its status. Of those that these passes left, the lead that dropped large packets is [fixed](bugs/H12-large-packets.md). These are not:

- [A wild load](bugs/W18-wild-loads.md) that lands in mapped marks or in the monitor.
- [A first node](bugs/L10-emptied-first-node-founds-a-cluster.md) that gets back both an old disk and its first `cluster.toml`.
- [An input log on restarted replicas](bugs/K55-log-on-restarted-replicas.md), for which a job was aborted. It now waits.
- Tasks that are paused for memory count as fetching, so with more of them than slots a join's children run one at a time. That costs only time.
- [Some seeds](sweeps.md#open) of the simulator.

## What we learnt

- **Most of grade A in faults was in the fixes themselves**: the bin, a site's etcd, eras and the census, all new. Each added a state that a stale node could be
  believed about. A site's etcd alone had a part in ten findings, since it has no witness of its own.
- **Small and changing clusters were our blind spot.** One member, four nodes, and a cluster that has grown each broke an argument made for five.
- We guessed that leaks of timing would be the danger. None was found; the wrong answers were all repeatable, and came from the optimiser and the libraries.

## Shedding memory

A reader who had not written [K51](bugs/README.md)'s fix found NNY1 and NNY2 in it. Neither changed an answer. These held, on nodes of 128 MiB beside jobs that filled them:

- 3,000 children that were joined late, some of which forked or read the clock. In two runs of three, a worker or the lead was killed too. Each replayed, and the one without a clock had the hash of a roomy node.
- A child that read the clock gave way eleven times, and its run replayed.
- K51's two programs ran 12 times each at a load of up to 250, and one 3 times more with its node stopped again and again. None was aborted.

Children that read stdin, or that need more heap, were only read.

The same reader tried NNV2's fix. Clients that were silent, sent urgent data, closed half or reset did not make the node spin. A command whose only node always hung up dialled twice, and gave up at once.

## The commands, the debugger and the compiler

At 17e3f3b, a reader who had written none of the code used what a user touches. No run gave a wrong result. Eleven reports came of it, each with a test and a control:

- **False answers in silence.** After gdb or a waveform has allocated, later joins land in the wrong objects (NOH5). Of two watched places that one join changes, only one is reported (NOH2).
  `blame` mixes up the tenants of a vector's block (NOH11). `peek` misses an `operator[]` that is a template (NOH1).
- **Debugging that fails.** An aborted run lacks the logged values of the task that hung (NOH7). An FST waveform cannot be switched on (NOH3). On an aborted run, `--out` loses children's files, and a task that was never forked is waited for (NOH8).
- **The rest.** A signal during a submission leaves the run going (NOH9). All of Verilog's assertions are one first error (NOH6). An exit code, octal seeds and a false signal (NOH4). Two errors at the link (NOH10).

These held:

- 13 random trees of 23 to 113 steps, with reducers, `only(...)`, failures and clocks. At sampled steps `peek`, gdb, `blame` and `replay` agreed with the program. Six ran on five nodes, of which one or two were killed or paused again and again.
  So did `replay`, `peek`, `blame` and `debug` succeed on 13 that were aborted at random.
- The contract's programs, but for `spread`: all 631 cases at `-O3` with hardening flags and C++23, and 628 at `-O0`. The other three are W19 and a count of ticks.
- 139 of Verilator's own tests matched plain builds, also when passed through five children in turn; three more met documented limits. 79 of glibc's matched, and the few others need the host's files, times or addresses.
- SQLite, ICU, MPFR, libxml2, libjpeg, Lua, LuaJIT's interpreter, LMDB, libsodium, zstd, LAPACK, libffi and OpenSSL, before, in and after children. Protobuf's maps and `FFTW_MEASURE` fail for `rdtsc`, and Boehm's collector for want of a signal handler.
- Odd names and arguments, 9 MB of stdin, export and import in both directions, four `peek`s by two users that replace each other's excerpts, the page's API under parallel requests, and signals to the process group.
- A gdb session across two lost holders, and across a restart of the cluster.

Not followed up: with `SIGCHLD` ignored, backtraces lose their lines and `debug` exits with 1. `peek` cannot index pointers to member functions, and shows few types under `-fdebug-types-section`. `-fsanitize=safe-stack` makes children conflict. The page was not opened in a browser.
## The operator's tools

A tester who had written none of them read the commands that change a cluster, the bin, import and retention, and ran them on real nodes at 17e3f3b. No answer was wrong, and no run was lost within the promise of two disks. Seven things were real:

- NOI5: jobs that fill the disks to their last block kill etcd, so `rm` and `bin purge` cannot free them. A seat is also given to a node that has no room for it.
- NOI6: two imports of one file at once, or one that fails, undo a later `rm` or purge.
- NOI1: in one TINE_HOME, a command of 04c87ab aborts a later release's job that has `--trail`, and the other way round.
- NOI2: a removed host that now serves another cluster makes a user's commands exit with 2, at random.
- NOI3: `replace` with the node's own host removes it, adds none, and succeeds.
- NOI4: after `recover` and `remove --force`, a user cannot import a run that is in the bin.
- NOI7, which is beyond the promise: if every disk is restored and the site's etcd is not, nodes delete the last copies of runs that had moved.

These held:

- Four records of five to eight minutes, with some 900 jobs whose answers were worked out without Tine, and exports, imports, removals and restores among them. Meanwhile nodes were added, drained, replaced and removed, living or dead,
  on addresses that were used again, while the command or a node was killed, a node was paused or emptied, or all were restarted. One cluster grew from one node. Each ended by fetching every run.
- In two of those, a site's etcd was restored, emptied and compacted. A member was replaced through a learner, or came back as an empty etcd of its own at the same URL.
- Three disks of ext4 that another program filled again and again for six minutes, with kills. All 57 runs were kept. One `submit` exited with 2, saying that a file was lost, and one job was aborted for its lead's full disk.
- 300 jobs and 80 imports with a retention of two seconds, beside 23 runs that shared their files and were kept, under kills and drains.
- New credentials with a job in flight; and runs that were ok, failed, aborted, refused or given a log, through export and import. A run of 04c87ab is fetched and imported, and its replay is refused.

Seen, and not followed up: `import` waits behind its lead's running jobs; `retain --days` alone also resets `--not-ok-days`; and if the nodes and etcd go back behind the administrator's folder, that folder's commands seem to stall.
Only read: copies that came to share a host are never spread again, a drain does not move tombstones, and `tine-slurm`.

## The core under load

From 17e3f3b on, a tester who had written none of the code read the leads, the input log, the scheduler, the vault and repair, and ran [the outside check](outside-checks.md#runs-since-17e3f3b). No result was lost or wrong. Three reports came of it, each with a test and a control:

- **NOG1.** A run that is cancelled just as it loses its lead keeps none of the text and steps that it had shown. They were only in that lead.
- **NOG2.** Between leads, `logs` and `steps` print nothing, and succeed.
- **NOG3.** After one interrupted `submit`, a purge frees nothing of later runs for ten minutes, and a second more for each MiB that was offered. The vault still spares blobs by time for an upload, as it did for a lead (NNX3).

These held, besides the records:

- 128 jobs and replays of bulk data and of random trees, with late, reversed and missing joins, on three to five nodes of 96 to 256 MiB. Three of the four clusters had a node killed, paused or sent SIGTERM every few seconds.
  One job ran into its `--timeout` of 200 s. It takes 137 s alone on that memory.
- Three nodes of five paused, and in another cluster killed, for eight minutes. All twelve submitted jobs then finished.
- Inputs of 0 bytes to 4 GiB and outputs of up to 256 MiB, mostly zeros, at each edge of a file's index, while all five disks were emptied in turn.
- Reasons of 5 MB, a live read of 20 MB, half a million readings of the clock, and an unjoined child that logs without end: each run, replayed, exported and imported.
- Five users of one TINE_HOME who ran, removed and imported runs with equal files, 49 times.

Not followed up: `--timeout` beside a lost lead, which should do as NOG1; a job that waits for room behind an interrupted upload; and an answer to a live read that is sent twice, and so might serve the next read too.
30 MB of stdin by `getchar` took over a minute on a cluster, and so did fetching 40,000 files, both at a load of 200.

## The compiler, the runtime, the debugger and the commands, at 4e205ae and 1b4c857

A tester read the fixes since 17e3f3b, and tried about 80 small cases, most of the programs at 17e3f3b too.

| Fix | Result |
|---|---|
| NNZ3, NNK3 | **NOF1**, new: an object with a defaulted move fails its parent if just one child changes a number that its destructor reports. **NOF4**, new: a destructor that tests 12,000 members takes 47 s to compile, not 1.7. **NOF6**: statistics that are kept by kind pass for a count |
| NNZ2 | **NOF3**, new: `).` or `, 1b` in a comment stops a loop's ticks |
| NOH5 | **NOF2**: a changed task that forks from another depth of its stack loses its children's writes. Children that ran anew were right with nested forks, 512 MiB of results, reducers, clocks, and siblings that never end |
| NOH2 | **NOF5**, new: a breakpoint just after a store to two watched places is hit twice |
| NOH7 | **NOF7**: a task that waits for stdin commits nothing. Five other kinds of hang could be debugged. Eight jobs that read the clock, on five nodes that were paused and killed, replayed alike |
| NNR3 | **NOF6**, new: a stream that reads by `pread` and `lseek` conflicts. Eight other readers held |
| NOH4 | **NOF6**: `--priority 010` is still 8. A status of 139 is no longer a signal |
| NNR8 | Held: `peek` agreed with the program at 48 steps, and gdb read the neighbours of a stream that a child had opened |
| W19 | Held in six programs that copy and free in different tasks |
| K68 | Held with 4,096 keys on two levels, and with 1,024 in each sibling |
| NOH6 | Held in one case. A run of 17e3f3b replays alike |
| NOI2 | A foreign credential is refused at once, also with a node down. A host that serves another cluster was not tried |

NOH1, NOH3, NOI1 and NOI4 were only read. Not followed up: a wait for a live file or a grant, which should do as NOF7; and children that run anew and write an FST, which get no spare time.

## Settings, eras and changes of a cluster, at 55195ef and 2ad5007

A tester read 1b4c857, and attacked its fixes on real nodes. A random mix of weights, `retain`, `rm`, `bin` commands and imports, with nodes down, was checked against a model after each of 60 restores of etcd: 52 of a site's, and 8 of Tine's own.

| Fix | Result |
|---|---|
| K63, weights and purges | None was undone in the 60 restores, and a paused node delayed each by a second at most. **NOK2**, new: a weight that is changed through a node of 17e3f3b is put back by an upgraded one, and an old client's shorter `retain` has no effect |
| K63, removals | **NOK3**, old: a removal that two or all three holders have saved is undone, if a stale holder or a repair is the first to write the entry after etcd has gone back. The mix met it three times |
| NF2, the retention | **NOK1**, new: with two wrong bytes it says "set it again", and cannot be set. **NOK5**: `retain --bin-days` from a second folder outranks a forgotten `--days`, and runs expire early. 60 overlapping pairs of `retain` held |
| NF2, the merge | Held for a forgotten `add` beside a `remove`, with fewer changes and with as many. With more, the removal is undone, as is known. In a tie, a forgotten `retain` gives way to "for ever" |
| K54 | Held once, with five of seven disks lost and two late nodes: runs, weights and the retention came back, and the job in flight was not aborted by their return |
| NOI5 | On three small disks in memory that jobs had filled, runs could be freed after a power cut, restarts, `down` and `up`, a lost disk and `add`, and by expiry. **NOK4**: `recover` fails on them, and no log says why |
| NOI6 | Held in the mix, where no import was made to fail |
| NOI3 | Held for a node's own address, a repeated one and a draining node's. Another active node's still shrinks the cluster, as its page says |
| NOB1 | No lease was lost while two of a site's five members hung, six times; nor at 17e3f3b |
| A rolling upgrade from 17e3f3b | Runs, jobs, `rm` and purges held at each of five steps. A new `retain --days` is refused by an old node as a "malformed request" |

NX7, NOI2 and NOI4 were not attacked. Not followed up: a member that is stopped by SIGTERM on a full disk comes back without room for its next log file, and may end when it needs one;
full disks on ext4, or with five nodes; a merge of histories whose seats differ; tombstones on nodes that are replaced; and stamps after an era that a fast clock opened.

## Repair, collection and early commits, at e689dad and f7e4b3e

A tester read the changes to them since 17e3f3b, and staged cases on real nodes. Three bugs were found, each of them new with a fix. No acknowledged run was lost, and no answer was wrong.

| Fix | Result |
|---|---|
| NOA1 | **NOL1**: a drain counts a new copy that is rotten and was not read, if a run in the same message shares the file and stays put. Where that run moves too, the rot is found. The queue and the four connections were only read |
| NOA2 | Held. Eight nodes and 90 runs: four went down, three were emptied, and three were drained meanwhile. Each drain ended in 3 s, etcd fell quiet, and one disk that came back gave every run's output exactly three copies again |
| NOH7 | **NOL2**: no backup overtakes a crawling task that reads the clock. An early commit also blocks: with etcd away for 70 s, such a task stood still, where it used to compute on. Sixteen jobs with early commits on three levels replayed alike, after 16 kills, pauses and emptied disks |
| NOG3 | **NOL3**: an upload or a repair of over 30 s is thrown away again and again for answers that fit. A `submit` failed, and a run was still short of a copy after 200 s |
| NNX3 | Held in those sixteen jobs, beside purges of runs with the same chunks. Reading found no blob of a lead outside a `Hold` |
| NNX4, NNI2 | Held with answers of zeros that were larger than their disks. Full disks were left to seed 10612 |
| NOE1, K51 | No wrong answer in 343 jobs, six at a time on three nodes of 64 MiB. But 45 of 75 were aborted for their bookkeeping, against 44 of 72 at 17e3f3b, and each kind passed alone. What they held was not measured |
| NOL2, NOL3 | Their three cases pass at 95217de |

The recorder's seeds 10611 to 10613 [held](outside-checks.md). NOG2 and NOI7 were only read, K35 and K47 not attacked, and NOG1 has no fix.
Not followed up: a long repair to a disk for which an answer really waits, which should still do as NOL3; and whether four overlapping proofs keep the index's log from being emptied.

## The fixes to the compiler, the runtime, the debugger and the commands, at 1a49af5

A tester read those since 1b4c857 and tried about 170 small cases, most of the programs at 17e3f3b too.

| Fix | Result |
|---|---|
| NOC2 | **NOM1**, new: a counted reference fails its parent if its helper does `refs[id] += up ? 1 : -1`, or is given `-weight`. And any `-1` among the arguments makes statistics a count again |
| NOF1 | **NOM3**: a lease is closed twice, in silence, if its assignment uses `std::destroy_at`, swaps by hand, calls a `reset()` that is virtual or in another file, or is never used. Thirteen other spellings get the error, and three benches held |
| NOF5 | **NOM2**: a watchpoint that is carried past a breakpoint misses a change if the next instruction stores there too. It held with `next`, `finish`, `stepi`, calls and deletions; `return` drops what was carried |
| NOF2 | **NOM6**: recorded writes still land in other objects, if the other frame has the same size or the fork has one more child. **NOM8**: a hung task that gdb has freed never comes back from its next fork |
| NOH1 | **NOM5**: `peek` still answers about another element if the optimiser left nothing of the operator |
| NOH3 | **NOM9**: a child that runs anew and asks for the date ends the session, with the false advice |
| NOH10 | **NOM7**: `__bss_start` is undefined, and an empty argument is lost from a very long command. Quotes, closed descriptors, `-Wl,@FILE` and a program's own `edata` held |
| NNR3, NOF6 | **NOM4**: a torn stream skips data in silence if a joined child made it, or `only(...)` kept its cookie. Nine other cases held |
| NOM1, at bea7c3e | **NOM11**: it is still there if the step goes through a local, or is `up ? weight : -weight` |
| NOM4, at bea7c3e | **NOM10**: new, a child under `only(...)` of a statistic in the cookie fails its parent's next read. And a kept place that is not the cookie's first member still skips in silence, if a grandchild moved it |
| NOH11 | Held in 328 questions about random programs that move their vectors in nested tasks, 48 of them on a cluster; and with reducers, conflicts, strings, uninitialised vectors and an aborted run. `peek` held in the middle of reductions |
| NOH9 | Held under about 1,300 signals at random moments, alone and on clusters, and when two nodes of three were paused for 8 s |
| NOH8 | Held: `--out` gave equal files whether children were recorded or ran anew, also nested ones, and on a cluster with a trail and without |
| NOF3 | Held with comments of each kind. A loop with the constant `'.'` has lost its ticks since 17e3f3b |
| NOF7 | Held for a child that asks for heap between two readings. `--priority` takes `08` |
| NOI1 | Held while 17e3f3b and this release ran and removed jobs in one folder, which a third process kept locking |
| NOJ1, NOJ2 | `tine c++` works with SIGCHLD ignored, and `tine-cc` fails as clang does. `--coverage` and `-fprofile-instr-generate` are not refused, and their counters conflict |

NOF4 was only read. Not followed up: if most nodes are paused for 40 s, an interrupted `tine run` exits with 4, does not say that its run may go on, and it does go on.
At 95217de the scripts of NOK1 to NOK4 passed, and the mix found nothing undone in 43 more restores of a site's etcd. An old client's `retain` was not tried again.
NOF4 held: eight files with thousands of members compile as fast as at 17e3f3b. Not followed up: gdb says nothing of a conflict between the root's file and a child's; and if most nodes are paused for 40 s, an interrupted `tine run` exits with 4, does not say that its run may go on, and it does go on.

## The fixes of NOM2 and NOM5 to NOM9, at a5621d9

A tester looked for regressions, and ran most cases with a build from before these fixes too.

| Fix | Result |
|---|---|
| NOM2 | 22 sessions, compared with gdb on a plain program. **NOP1**, new: a breakpoint counts each pass twice if gdb does not stop for the second watchpoint, because of its condition or an unchanged value. Such a watchpoint also costs one `stepi` that does not move. No change was missed |
| NOM5 | Two files of index templates built and ran with eight sets of options. **NOP4**, new: gdb shows an inlined function's local with no members, if its local type was given to such a template. A file with 6,000 instances took 17 s to compile, and 5 s before. **NOP5**: `peek` still answers about another element if the variable is defined in another file |
| NOM8 | **NOP2**, new: in an aborted run, the children of any unjoined task see what gdb has changed, though the run had joined them, and the notice is untrue. **NOP3**: the session still hangs if the run ended otherwise, as by the root's `exit` |
| NOM6 | Held: in 25 sessions, most with a call from gdb, no stale word made children run anew. Five of them were on the Verilator example |
| NOM7 | `__bss_start` lies where it should. Empty arguments were only read |
| NOF3, at 6189a96 | Held for a loop with six quoted characters, among them `'#'`, `'"'` and `'\''` |

NOM9 and NOM10 were only read, and Debian's static libraries were not tried. `--coverage` is refused, but its other spelling `-coverage` is not.

The fixes of NOP1 to NOP5 held, as they stood before they were committed: their 26 cases, 29 sessions with watchpoints, nine sets of options, and two aborted runs whose unjoined children ask for heap.
The file with 6,000 instances took 7 s. The `stepi` that does not move is still there. Not tried: a task that computes for over 10 s before a fork that the record has no step of.

## The last changes to the nodes, at 6bf1a47

A tester read them, and staged cases on real nodes. Two waits without end were found, both new since 17e3f3b. No acknowledged run was lost, and no answer was wrong.

| Fix | Result |
|---|---|
| NOE2 | **NON1**: a lead that has let go of its answer waits for its own disk, though three others have room. It held for an answer of 84 MiB on a disk of 96; and, after letting go, for `cancel`, for a restart of etcd with a lost disk, and for two lost disks |
| NON1, at 4c8630f | Its script passes. With three nodes, a lead whose disk was full for 25 s after it let go kept the job, and saved it |
| NNX4, NNI2 | **NON2**: an answer of half an empty disk waits for room that the job's own spill takes. 17e3f3b aborts it after a minute |
| NOI7 | Held for 100 runs on six old disks, with three nodes started 15 s before the rest; after `down`, and after all nodes and etcd were killed |
| NOK3, NOK5, K63 | Held in one restore of a site's etcd with three of five nodes down: three removals, a weight and the retention came back, also after a `retain` by 17e3f3b |

NOB2, NOK1, NOK2, NOK4, NOL1 to NOL3, NOG2, NOI2 and NOI4 were only read, and of NX7, NOG1, K35 and K47 only the pages. NOE1 and NOI6 were not attacked. A run of the recorder broke down on a wrong choice of faults, and was not judged.
Not followed up: with 64 MiB of memory and a nearly full disk, a job with 4 MiB of stdin was aborted for its bookkeeping under its second lead, in 2 of 8 trials (0 of 3 at 17e3f3b, and 0 of 10 with roomy disks).
And during a census, `recover` by 17e3f3b goes on as if etcd had gone back, where this release's says that there is nothing to recover; that was seen once, and probably comes of the weights being refused then.
