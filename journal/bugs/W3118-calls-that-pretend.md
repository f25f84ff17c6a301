# W3118: a command's call pretends, and a failing test passes

**Status:** open

**Known issue:** In a command, `mincore` calls every page resident, a rare socket option is refused with only a warning, and an `ioctl` that the kernel lacks gives `ENOTTY` with no name.

**Breaks:** P140, P166

**Found by:** independent testers of commands, of reports, of other projects' suites, and of what the manual admitted.

**Showed:** `sim | grep ERROR >/dev/null` exited with 2 at a match. One `sendfile` copied 1 MiB. A mapping read as zeros past its file's end, and a private one outlasted a truncation.
A crash left no core. A `signalfd` was never ready after a fork. `RLIMIT_DATA` and `RLIMIT_NPROC` did nothing. Each made a failing test pass.

**Cause:** The kernel gave `ENOSYS` for `splice`, and for all that is newer than `rseq`, though no Linux 6.1 lacks them. The rest were short cuts.

**Fix:** All that is under "Showed" now works as on Linux.

- `ENOSYS` comes only from the table in `process/absent_calls.h`, which names the option of Linux that each call needs. The manual's table is checked against it. Any other missing call fails the test by name.
- So the kernel now has `splice`, `tee`, `vmsplice`, `copy_file_range`, `clone3`, `openat2`, `epoll_pwait2` and pidfds.
- A file that changes its length, or leaves its image, has its mappings made again in every process that has one.
- A crash writes an ELF core that gdb reads. Of a large memory it has only part: [H3783](H3783-a-core-of-a-sparse-memory.md).
- `MADV_DONTFORK`, `MADV_REMOVE`, a lowered `RLIMIT_STACK`, `ioprio_set`, `SO_SNDBUF`, `SO_RCVBUF`, `sendmmsg`, `EPOLLRDNORM` and `PR_SET_DUMPABLE` do their work.
- Urgent data, `tcflow`, and the socket options that would change what is received fail the test by name.

Left, besides the known issue: only the calls are classed, and not each flag and `ioctl`. A socket's buffer counts bytes, and not Linux's overhead for each packet. `splice` copies a file's pages where Linux lends them. A thread's affinity is its process's.
A file that is open for writing can be executed, a folder's set-group bit is not inherited, `/proc/PID/cmdline` does not follow a change, and `ru_maxrss` is 0. LTP was not run again, so its count of silent differences is not known.

**Test:** `tests/linux_commands/test_calls.py` compares each with Linux; its cases `splices` and `mappings` are seeded sequences. `resident_pages` is expected to fail.

**Cost:** A call that changes the count of a mapped file's pages visits every process's regions. A core is one more file of the test's, but only after `ulimit -c`. A program that lowers `RLIMIT_DATA` or `RLIMIT_NPROC` now meets the limit.
