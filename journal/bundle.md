# One archive for a farm's hosts

**The problem.** Chip farms run RHEL 9 (glibc 2.34, Linux 5.14) or Ubuntu 22.04, and their users have no root. The package needed Debian 12's
libraries by their exact versions, and `library_state.txt` is true of one `libc.a` and one `libstdc++.a` only. So the compiler and those archives must travel with Tine.

## Running Debian's programs elsewhere

Only the last option was built. The others were set aside by argument.

| Option | Why not |
|---|---|
| Use the host's C library, and ship the rest with an rpath | Debian's `libstdc++` needs glibc 2.36. It would take a second build of everything, LLVM included, against an older one |
| Link Tine statically | clang loads Tine's pass, so clang stays dynamic anyway. A static glibc also loads the host's name-service modules badly |
| A script that sets `LD_LIBRARY_PATH` | It reaches gdb, make and Verilator, which would get a C library that is not their loader's |
| Change each program's interpreter | That path must be absolute, so the folder could not move |
| A wrapper that execs the bundled loader | `/proc/self/exe` is then the loader. Tine and clang find their files by it, Tine starts itself by it, and `ps` shows `ld-linux` |
| **A launcher that maps the loader and jumps to it** | Chosen. It is 4 KB, and no other code has to know of it |

The launcher passes `--library-path $ORIGIN`, so the folder's name may hold spaces and colons. That also takes the place of `LD_LIBRARY_PATH`, in which
other vendors' tools often have an old `libstdc++`. Two hundred starts of `tine --version` took 1.46 s of processor time from the bundle and 1.66 s from the package, once each, on a busy host.

At first every launcher was the same file. ccache knows a compiler by its time or its bytes, and would have kept objects of one release for the next. Each now ends with the hash of its program.

The compiler gets `--sysroot`. The host's headers and libraries are still searched, but last, even if a makefile names `-L/usr/lib64`, and the linker script refuses any other `libc.a`.

The archive is 135 MB, and the folder 404 MB. Most of it is LLVM, with the ICU and Z3 that Debian's LLVM links. Tine's own package is 15 MB.

## What was tried

| Where | What | Result |
|---|---|---|
| A Debian 11 root (glibc 2.31), with no compiler or etcd, as an ordinary user, by links, in a moved folder with spaces | The README's two jobs with Verilator 5.052 and Icarus, `wave`, and a cluster of three | All ran. The cluster gave the lone run's hashes; for 5.052, which prints the wall time, under `--input-log`. Debian 12's build replayed the run |
| The same, with a user whom only a name-service module of the host's knows | `tine run` | The run has that user's name |
| Debian 11's Linux 5.10 under QEMU, with BusyBox and no other C library | `doctor`, three programs, a replay, `wave`, a list of commands, and a cluster of three | The hashes and the waveform were those of Linux 7.3 |
| Debian 12 | One bench, linked by the package and by the bundle, and each run by both | All four had the same output hash and steps |
| Debian 12 | 230 of the tests of the compiler, `debug` and `doctor`, against the bundle | 225 passed and one failed as expected. Four failed because they copy `bin/tine`, read a program's bytes, or hide the host's etcd |

RHEL and Ubuntu themselves were not tried, nor SELinux. CI has a cheaper form, `test_bundle.py`, whose root has no library at all.

## The least Linux

The manual asked for 6.1 because that was Debian 12's. The newest call that had no fallback was `MADV_POPULATE_WRITE`, of 5.14. With three lines for that, the newest is `close_range`, of 5.9.
The manual says 5.10, which is the oldest that was run.

A tool still needs Landlock. Without it the only other confinement is a user namespace, which Ubuntu 24.04 restricts, so there is no fallback. Tine cannot know whether a job will start a tool. It
warns if the program has `execvp` or the like, and does not refuse. At first it looked for `execve`, which every Verilated model has, for `$system`.

## A home folder on NFS

| Option | Why not |
|---|---|
| One vault for all hosts | SQLite's log needs shared memory, and NFS may be mounted with local locks |
| A home in `/var/tmp` | Runs would be cleaned away, and existing ones would vanish from `tine ls` |
| **A home for each host, inside the usual one** | Chosen. A home that exists stays with its host. To say who has a run, the other hosts' indexes are read without locks, which is only ever a hint |

## What was not deleted

Clusters of levels 6 and 7 were to go, to save some 100 lines. What is left of them is about a dozen conditions. Three frozen clusters of `tests/releases` are at those levels and have jobs in flight, and
rule 18 of the contract promises them a rolling upgrade, so stored data does need that code.
