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
