# A trial of commands

A tester who wrote none of the kernel ran real projects' own regressions, unchanged, as commands and natively. The host had three to six times more work than cores, and each time is of one run,
so the times are rough. They are seconds of processor time: user and system time natively, and what `tine tests` gives. The image was `--system`, trimmed to 2.5 GiB, with cocotb 2.0.1 from conda-forge.

| Project | Command | Native exit code | Verdict | Native | Tine |
|---|---|---|---|---|---|
| YosysHQ/picorv32 | `make test`, which compiles its firmware and runs Icarus | 0 | passed | 47.2 | 47 |
| | `make test_ez` | 0 | passed | 0.2 | 0.4 |
| stnolting/neorv32 | `sim/ghdl.sh --stop-time=100us`, a hundredth of its usual time | 0 | passed | 16.3 | 21 |
| cocotb/cocotb 2.0.1 | `test_cocotb`, with 277 passes and 9 skips both ways | 0 | passed | 3.0 | 4.6 |
| | `test_async_bridge`, which has threads | 0 | passed | 1.9 | 3.4 |
| | `test_kill_sim` | 0 | passed | 14.5 | 22 |
| | `test_seed` | 0 | passed | 4.1 | 6.5 |
| | Five more folders of `test_cases` | 0 | passed | 1.8 to 2.4 | 3.1 to 4.0 |
| | `test_failure` and `test_fatal` | 0 | **failed** | 2.5 and 2.3 | 4.3 and 4.2 |
| | The adder example, with GHDL | 0 | passed | 1.9 | 3.5 |
| | The flip-flop example, under pytest | 0 | passed | 1.1 | 1.6 |

The two that failed provoke a failure on purpose, and their makefiles expect it. Tine fails them for cocotb's `FAIL` and Icarus's `FATAL:`, as the manual says, and no key turns that off.
Short cocotb tests took from 1.5 to 1.9 times their native time. That was not traced.

The standard output was compared for seven of them. Six were the same but for cocotb's wall times, and `test_cocotb` differed in five lines that print Python objects. A replay of `test_cocotb` matched its record.

cocotbext-axi was not run, since it needs cocotb-bus and cocotb-test, which the host could not install.

## Mixes and lists

Seventeen scripts mixed Python (three ways of multiprocessing, shared memory, asyncio, SQLite, terminals), Perl's threads and sockets, Tcl's sockets, bash's coprocesses and job control, git,
`make -j` with LTO, OpenMP, gcov, gprof and sanitizers, and 190 MB of output. A replay of all seventeen matched. One built and ran a Verilator model with `--threads 2`, which Verilator refused since the test lacked `cpus = 2`.
Twenty-five small lists tried a BOM and CRLF, damaged images, links, stale logs, hangs and endless text.

They found [W410](bugs/W410-last-lines-through-tee-are-lost.md), [W411](bugs/W411-log-behind-a-link-is-not-searched.md) and [W412](bugs/W412-shared-mapping-shows-old-bytes.md), which are fixed, and
[W413](bugs/W413-seed-need-not-reach-a-command.md), which is open. No hash differed. Nothing was tried on a cluster, or on a second kind of processor.

## A second trial

Another tester ran more projects, unchanged but where a row says so, and compared exit codes and both streams of text with native runs. [The manual](../docs/kernel.md#speed-and-memory) has the times.

| Project | Commands | Natively | On Tine |
|---|---|---|---|
| YosysHQ/picorv32 | Six `test` targets with Icarus and Verilator, Dhrystone, and a core with a planted bug | 7 pass, 1 fails | The same, with the same text |
| Icarus 12's ivtest, on Icarus 11 | Seven lists, one with VPI modules. The six that end have 2,906 tests | 1 passes, 5 fail, 1 hangs | The same, with the same text |
| alexforencich/cocotbext-axi, on cocotb 2.0.1 and Icarus 13 | By make, pytest and pytest-xdist, and once with a false assertion | 6 pass, 1 fails | The same, but for wall times |
| VUnit 4.7.0, with OSVVM and GHDL | Nine examples, with `-p 2` | 7 pass, 2 fail | The same, but for times, paths and the order of lines |
| YosysHQ/sby, with Yosys 0.69 | Eight examples, whose engine was changed to z3 or ABC. Its own tests mostly skip, for lack of solvers | 4 pass, 3 fail, 1 is too slow | The same verdicts. One text differs, and has ABC's timed lines of progress |
| Tcl 8.6.13 | 18 files of its tests, for channels, processes, files and timers | All exit with 0 | The same, with the same text |
| GNU make 4.3 | Its tests, in six groups | 3 pass, 3 fail | Three scripts differ. One crashes only natively. The others seem to need a load above 0, and `/usr/include`, which that image lacked |

Twenty-eight mixes had Python's multiprocessing and asyncio, expect, Perl's threads, a VPI module with a thread, Java, Node, CMake, Yosys, GNU parallel, rsync, three more shells, and nine ways to fail. Two failed by name, for System V's shared memory and
for `chrt`. Sixteen were run again in the translator alone and from checkpoints at random times, each with one digest.

libuv's tests and 127 of stress-ng's stressors ran only on Tine. Nearly all that failed had been refused something, such as inotify, netlink, multicast, urgent data or seals. Two were silent differences: W2202, and a private mapping
that outlasts a truncation, which the manual now lists. The stressor that opens terminals until it is refused did not end in 30 s.

A list of six tests from four of those projects gave one hash on one node, and on three of which two were killed in turn. Its replay matched.

| Found, and mended | Was |
|---|---|
| [W2200](bugs/W2200-rewritten-file-looks-unchanged.md) | A script that rewrote its settings for each seed ran the first seed each time |
| [W2201](bugs/W2201-cocotb-without-a-summary-passes.md) | cocotb passed when it could not import its tests |
| [W2202](bugs/W2202-linger-does-not-reset.md) | A connection that was aborted looked as if it had ended well |
| `javac` did not start from `--system` | Debian keeps Java's settings in `/etc` |
| A failed Perl script's missing files were mostly `.pmc` | Perl looks for one before each module |

**Short programs.** In a loop of `iverilog` and `vvp`, 43% of the samples were in our kernel, nearly all in the decoder and the translator, and 41% in Linux, nearly half of that for page faults. No function had over 8%. Both ends of a pipe can run, so both
are translated from their first instruction, and nothing of that is kept for the next process. Mending it needs a cache that processes share, or another rule for when ticks count, so it was left.

**Large images.** What an image adds to a run on a cluster is each holder's reading for the acknowledgement, as [was found before](commands-on-a-cluster.md#large-images). It is made while the tests run. Trusting an earlier
reading would weaken the promise that what is acknowledged has been read back, so that was left too.
