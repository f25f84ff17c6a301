# gdb backwards

**The problem.** One sees a wrong value at a failure, and wants what wrote it. gdb went only forward, so that meant a new session with a conditional watchpoint: on VeeR, 20 s for 10,000 cycles, or three hours for the test.

A task can be replayed from a [checkpoint](kept-checkpoints.md) in 2 to 4 ms, if its state is small and the sandbox is used again. So going back is going forward to the right place, and there are three questions:
how to name that place, how to get there without trapping at every arrival on the way, and how to know the instruction before it. All times are single runs on a host with a load of 50 to 110 on 32 cores.

## Naming an instant

| Option | Verdict |
|---|---|
| Count branches with the processor's counters, as rr does | Not built. Virtual machines often lack them, and Debian forbids them to users |
| A tick and an address | Not enough. A function can be called twice in one tick, and a loop of known length pays in advance |
| A hash of all memory | Not built. It is exact, but costs the whole state at each candidate |
| **A tick, and the pauses since it** | Chosen |

How often the task has passed an address is not known when a watchpoint stops it there. So a pause is known by its registers and the top of its stack, and an instant is "the first pause like this after the first like that", back to the tick.
That is exact for steps and breakpoints. A checkpoint or a skip that falls between two arrivals with the same tick, registers and stack could make a search take one for the other. With 512 bytes of the stack, that happened: see [A26](bugs/A26-going-back-confused-two-turns.md).

The count of ticks is not a clock: a child sets its own, a rollback takes it back, and a failing task gets new ticks, just where users start. Breakpoints that gdb never sees, on those functions of the runtime, make it one. So older programs go backwards too.

## Getting there

A trap costs about 6 µs, and passing a breakpoint two. A small function is called 10^8 times a second.

| Option | Verdict |
|---|---|
| Lower the task's count of ticks, so that it runs out at the right one | Not built. Copies of the count stay in registers and on the stack, and that changes the next fork's snapshot |
| Patch a comparison into the code | Not built. It needs instructions to be moved |
| **Take the breakpoints out, and run for half the time that seems to be left; look at the ticks; repeat** | Chosen. A sprint that goes too far is repeated from a checkpoint |

`reverse-continue` searches each stretch between checkpoints, from the last. If it keeps trapping it skips to the end of the stretch, and searches more of it the next time if that had no hit.

## The instruction before

Stepping from the last tick would take seconds: an evaluation can be 500,000 instructions without one. So a step back is a `reverse-continue` to *landmarks*, and then at most 256 steps, which later steps back use too.
Landmarks are every 64th instruction before this one, the returns of a function just called, and wherever a timer or those steps have found the task.

The test is 75 million calls, then 300 million turns of a loop with no tick; then a reverse watchpoint, 50 steps back into that loop, and `reverse-continue` to the last call.

| Version | Time |
|---|---|
| The first | Never ended |
| With the three changes below, which were not timed apart | 3.1 s |

- After each sprint that went too far, it put up with twice as many traps. But a loop that pays in advance makes the end look far off however near it is, so that came to two million traps, and 9 s. It now takes a checkpoint after every sprint instead.
- A landmark that was last passed long ago was searched for all the way back. Now the first stretch without one supplies its own.
- Every search within the goal's tick ran up to the goal, whose own breakpoint was hit at each turn. Now the whole tick is searched without it first.

## Not going there

`reverse-next` is a step back for each instruction of a line, and each used to restore a checkpoint. But gdb asks only for the registers, the stack and what it watches. The steps now record those, and an execution is brought there only when gdb wants more.
A search also takes a checkpoint within 40 ms of its goal, and the first step back from a failure is worked out as gdb opens. These were not timed apart. With 100 MiB, later steps went from 0.5 to 7.8 s, to under 0.01 s for five of eight and 1.1 to 3.4 s for the rest.

## Times and conditions

| Option for a condition | Verdict |
|---|---|
| gdb's, at a breakpoint | A millisecond for each evaluation |
| In the command, from the probe's log of changes | Not built. The log comes only when it is full, so a search would run far past a match |
| **A small stack machine in the probe** | Chosen. Under a load of 110, searches through nearly all of a PicoRV32 test of 6.4 s took 4.5 and 7.2 s, with the way to the match |

gdb has no packet for "go there", and Ctrl-C does not reach a `monitor` command. So a move is disguised as one step back. As a `reverse-continue` it made gdb print that there was no more history, which no setting that we tried could silence.

## Measurements

[gdb.md](../docs/gdb.md#how-long-it-takes) has a run of 0.7.0, at 9da19a46. The one below was recorded at 937f8383, for 0.5.0. Most times were shorter then.
Each is one run under a heavy and changing load, so the two do not show whether the code became slower.

`make bench-going-back ARGS="--nodes 3"`: a synthetic test fails after ten minutes, and caches are cold. These are single runs, on 32 cores with a load of about 100. Each time is until gdb's prompt.

| The test keeps changing | 256 KiB | 2 MiB | 100 MiB | Target |
|---|---|---|---|---|
| gdb at the failure | 0.2 s | 0.2 s | 0.7 s | 5 s: met |
| At three earlier times | 7.9, 3.6, 11.3 s | 9.4, 6.9, 2.8 s | 29.2, 54.2, 50.2 s | 30 s: **missed** for the largest |
| Then a little before each | 0.5, 0.9, 1.0 s | 1.2, 1.0, 1.0 s | 4.6, 5.1, 3.9 s | 5 s: **missed** for the largest |
| The first step back from the failure, asked for at once | 0.9 s | 1.3 s | 8.7 s | 1 s: **missed** for the larger two |
| The slowest of eight later `reverse-next` and `reverse-step` | 0.12 s | 0.34 s | 3.4 s | 1 s: **missed** for the largest |
| A reverse watchpoint, to 5 s earlier | 4.7 s | 7.1 s | 10.3 s | |
| Kept, with a tiny second test's and both logs | 3.3 MB | 11 MB | 109 MB | |

Checkpoints took 0.23% of the six tests' processor time, without packing them.

## Wrong guesses

- **That a long tick is rare.** A skip that began in one ended with it. The benchmark's test has 30,000 of them a second, and one `reverse-next` in it had not ended after seven minutes. Such a skip now goes on towards the goal.
- **That `reverse-next` would follow from `reverse-stepi`.** It ran to the task's beginning. gdb finds `_r_debug` in a static program that has started, takes all of its code for the dynamic linker's, and steps back over that. An empty list of libraries stops it looking.
- **That a debugger's replay took checkpoints.** Its log had no cursor, so each was silently given up, and every test of going back passed, slowly. Hence `monitor checkpoints`, which the tests now read.

## What is left

- After a task's first fork there are no checkpoints, so each instruction back repeats the parent's work.
- A search for a breakpoint or a watchpoint uses one core. The stretches are independent, and `blame` and `tine reverse-until` do search them at once.
- A step back over a call takes about five replays, and each restores the whole state: 20% of all samples with 100 MiB. Of that, 43% is fresh huge pages, 24% applying the images, and 22% reading and hashing them.
  Restoring in place, on several cores, would spare most of it. Not built.
