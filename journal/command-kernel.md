# A kernel for commands

## The problem

Tine ran only one static program that it had linked itself. A firm could not run cocotb, Icarus or GHDL on it, nor the steps around a bench. In a trial those steps took 55 s on the user's own
host, and the simulations 6 s on the cluster. A command has many processes, loads libraries, makes code and asks the processor what it is, and all of that must give the same bytes on every node.

## The choice

A small Linux of our own runs inside the test's sealed processes, and is an input of the job. [docs/kernel.md](../docs/kernel.md) says what it does. A throw-away prototype of 1,700 lines had tried
the design on eight flows, and had rejected these:

| Option | Why not |
|---|---|
| The host's kernel, under namespaces and `ptrace` | The node's unit forbids both. A call under `strace` cost 20 µs. Hosts' kernels differ |
| A kernel in the node | Every mended call would change old runs' answers |
| Growing the runtime of benches | Its pager has one address space and nothing executable, so each `fork` would be a snapshot |
| Recording, or a hypervisor | Both lean on hardware counters |
| Patching alone | A scan by `.eh_frame` missed a `cpuid` of libcrypto's, and a bare spin never ends |
| Translating alone | See the table below |

## What each engine gains

Processor time in seconds, with all of the test's processes. These are single runs on an Intel host whose load was twice its cores, so differences under 10% mean nothing.

| Flow | Native | Both engines | Translated only |
|---|---|---|---|
| `vvp`, 600,000 cycles | 3.2 to 3.3 | 3.5 to 3.6 | 5.5 |
| cocotb and Icarus, 60,000 cycles | 7.8 to 8.7 | 8.3 to 8.4 | 20.0 |
| cocotb and Verilator, with its build | 31.2 | 33.8 | not run |
| GHDL, which makes its code and so is translated | 51.7 | 60.5 | not run |
| A script of 15 processes, with two compilers | 0.1 | 0.7 | not run |
| Verilator's build with `-j 2`, in which ticks count | 25.2 | 68.6 | not run |

The script misses its target, which was 0.4 s more than native. Most of that is the sweep of the two compilers. It first cost 0.9 s, and made 490,000 calls of `pread`. Reading through a mapping,
together with a decoder that no longer copied its result, saved 0.25 s; the two were not measured apart.

## Where this differs from the prototype

- **Code that can be written is checked, not write-protected.** Protection fails for an instruction that writes its own page, and for a file that is mapped twice, as libffi does. So a block in such
  memory compares its source each time it runs, and ends after any instruction that may store. Node's compiler then took 2.7 s against 0.8, and Java's 13.7 s against 2.3.
- **The translator's state is reached through `%gs`**, and everything lies above `0x7f0000000000`. The prototype took the addresses just below 2 GiB, which AddressSanitizer wants for its shadow.
- **Flags are kept out of signal frames.** Some are undefined, and differ between Intel and AMD. The kernel holds them by the frame's address until the handler returns.
- **A fault in code that runs where it lies is never judged there.** The instruction is run again by the translator, so both engines show one fault.
- **An image's file is mapped only up to its end.** What follows is in memory or not, as other tests have asked for it.
- **Each attempt at a call counts as a call**, and so does a death by a signal. Nothing else changes a file, so one number replays a timeout.
- **The messages are a pipe**, not shared memory, so the node checks bytes that cannot change.

Debian has Zydis only as a shared library, so the decoder is our own table. Fuzzing it against Zydis found one error, `prefetchwt1`.

## How it was checked

Random sequences of calls, against Linux, found three differences, all in local sockets: a peer that is named after it has connected, the queue of a datagram socket whose peer has gone, and an
unread empty message. CPython's own tests of `os`, `subprocess`, `pty`, `mmap`, `selectors`, `faulthandler` and others pass. Of its 717 for sockets, 193 fail: all but five need UDP-Lite or IPv6's
ancillary data, and those five need `/etc/services` or netlink. Scripts of bash, Perl, Tcl, expect, make, CMake, git, z3, Node and Java, and programs with OpenMP and three sanitizers, printed what
they print natively, but that `tail -f` says it has no inotify.

## Wrong guesses

- That an image's permissions should stand. A checkout that is read-only then refused every write, so the test's user now may read and write all of an image.
- That only the ID flag needs to be changeable. Java also tries AC, and otherwise takes the processor for a 386.
- That a call which Linux 6.1 has would not be probed. Python tries `pidfd_open` and does without, so calls newer than `rseq` give `ENOSYS` rather than fail the test.

## What is left

- Its tests have passed on Intel and on AMD, but no hash has been compared between the two. Nothing has run on Linux 6.1.
- A test's processes are not kept on one core, which may be much of the cost of `-j 2`.
- The node counts a test's processes ten times a second. A hostile kernel can fork freely in between.
