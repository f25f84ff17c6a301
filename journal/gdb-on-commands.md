# gdb on a command

## The problem

A failed cocotb or Icarus test could be replayed, but not looked into. It has dozens of processes, its libraries are in an image that the host may lack, and a debugger must not change the run: the threads'
order follows from ticks, and a program can read its own code. [docs/gdb-on-commands.md](../docs/gdb-on-commands.md) says what was built. It removes the refusal in `tine debug`, and the reports' special case
that offered `tine logs` for a command.

## The choices

**The kernel stops and answers; `tine debug` speaks gdb's protocol.** A saved run keeps its kernel, so whatever is in there can never be mended for that run. It therefore has only sixteen plain requests
([abi/command_debugging.h](../src/abi/command_debugging.h)). The framing, the registers and the start of gdb are those of benches. Their `GdbServer` is not: it has one thread, no libraries, and goes backwards.

**A stop happens inside the engine.** A return to the main loop would fire timers and deliver signals in the midst of a slice. So a breakpoint is an exit that the translator writes, and a step is a block of one
instruction, which spends the tick that the whole block would. No byte of the command's changes.

**Two replays.** Only the end of a test shows which process failed. The first replay notes each fork, exec and end, and the second counts them. The design had the kernel translate everything and count ticks
privately, which going backwards would need. Without that, all runs where it lies until gdb attaches, and the other processes do afterwards too.

| Option | Why not |
|---|---|
| Log each process's end in the run, to spare the first replay | Every passing test would pay for it |
| Show gdb all processes, as inferiors | It would load symbols for each of the 58 processes before cocotb's `vvp` |
| Serve files by gdb's `vFile` | gdb prints a line for each file that it tries, and never asks for sources that way. So files are copied to a folder that it takes for the root |
| Look files up as the command does | The first look into a folder numbers its inodes, which the command can see. `ReadUnseen` walks the images' indexes instead |
| Empty the code cache whenever a breakpoint changes | gdb clears and sets one each time that it goes on from there. A cleared one now stays until it is reached |
| Watch by stepping | A watched page is write-protected while translated code runs, so only writes to that page are run one at a time |

## How it was checked

Seeded C programs with threads, forks, an exec, `dlopen` and signals are walked by a seeded series of up to 80 commands, natively and under Tine, and every backtrace and value must be the same. With their threads
racing, their text must be the same with and without gdb; it has the threads' order, `rdtsc`, an inode number and a sum of their own code. The suite has 4 seeds, and 32 passed with `TINE_TEST_GDB_SEEDS=32`.
The walks found three faults before anything landed:

- gdb forgets a breakpoint in a library that is unloaded, and never clears it. It was hit for ever once the library came back. A breakpoint now goes with its mapping.
- `next` over a line with 40,000 turns of a loop had not ended after 90 s, at a round trip for each instruction. The kernel now steps through a range by itself.
- gdb 13 wants an `lmid` on each library.

They also showed that native gdb 13 loses a hardware watchpoint at an `exec`, which the walk now avoids.

An exported cocotb failure opened in `vvp`, with a backtrace through Python and VPI, in a mount namespace without the conda environment, Icarus or the bench's folder. That took 9.6 s of processor time, most of it
gdb's on Python's debugging information, where the run had taken 5.0 s. These are single runs on a loaded host.

## Older gdbs

conda-forge's builds all lack expat. Such a gdb omits `xmlRegisters` from its first packet, and assumes exactly our registers without AVX's upper halves, so it is sent those.

| gdb | Before | Now, in `test_debug.py` and `test_gdb_on_commands.py` |
|---|---|---|
| 18.1 | Refused the registers | All pass |
| 12.1 | Stopped in the set-up | All pass but one: with `-O2`, it stops a line sooner in `main` |
| 10.2 | Stopped in the set-up | The same, and it prints one more line as it connects, which ten tests count |
| 8.2 | A syntax error | It connects through `cat`, having no sockets. A command's C programs have lines and variables. A bench has neither, since it cannot read clang's DWARF 5, and Tine says so |

Without expat, gdb 12 and older took a static program for the dynamic linker and stepped over all of it. The set-up hides `_r_debug` from them as they connect.
