# The time that a command's work takes

## The problem

A command's clock must be the same on every run, so it can follow only what is counted. Counting ticks takes translated code, which is up to three times slower, so 0.7.0 did not count a thread that is alone. Its work took no time.
Scripts hung, divided by zero, or soaked for a few rounds ([W3113](bugs/W3113-work-takes-no-time.md)).

## Three designs

- **Charge.** Nothing more is counted. A reading of the clock that follows uncounted work costs 1 ms.
- **Count.** After each reading, the next second of work is counted.
- **Sample**, which was chosen. As Count, but once a program has had a second counted, only the start of each lap is. A lap that outlasts that is charged the usual length. Laps with no call in them are always counted.

The first two are small changes to `stopwatch.cc`: Count never leaves its survey, and Charge returns from `NoteReadingOfClock` once it has added its millisecond to the clocks.

| Script | Linux | 0.7.0 | Charge | Count | Sample |
|---|---|---|---|---|---|
| Python's `timeit.autorange` | ends | hangs | hangs | ends | ends |
| Rounds of 4 µs, in a soak of 1 s | 250,574 | 999,999 | 999 | 104,779 | 104,779 |
| Rounds of 23 ms, in a soak of 1 s | 44 | over 15 s | over 15 s | 14 | 14 |
| Whole seconds that Perl finds for its loop | 2 | 0 | 0 | 1 | 1 |

No one charge can suit both soaks, and a loop that waits for one lap to be long never ends under any. So Charge is out, though it is free.

The cost is processor time as a multiple of native, by `make bench-commands`. It is of two rounds, with the native command and all four kernels at once on one core of a host whose load was twice its cores. Millions of counted ticks are in brackets.

| Flow | Native seconds | 0.7.0 | Count | Charge | Sample |
|---|---|---|---|---|---|
| Icarus, one simulation under bash | 2.1 | 1.02 to 1.03 (0) | 1.14 (123) | 1.02 (0) | 1.14 (123) |
| Icarus, 100 short simulations under bash | 1.9 | 2.12 to 2.18 (23) | 3.06 to 3.23 (79) | 2.17 to 2.32 (23) | 3.05 to 3.14 (79) |
| GHDL, one simulation | 3.6 | 1.16 to 1.17 (0) | 1.17 to 1.18 (124) | 1.16 (0) | 1.17 (124) |
| Python 3.11, which dates its log | 6.1 | 1.00 to 1.11 (6) | 1.75 to 1.88 (2278) | 0.99 to 1.12 (6) | 1.17 to 1.29 (449) |
| cocotb, one simulation that logs | 5.6 | 1.96 to 2.02 (14) | 2.25 to 2.32 (933) | 1.95 to 2.01 (14) | 2.30 to 2.37 (410) |
| cocotb, three short ones | 4.8 | 1.68 to 1.72 (29) | 2.56 to 2.60 (522) | 1.70 (29) | 2.56 to 2.61 (522) |
| make and gcc, ten files in turn | 9.2 | 1.71 to 1.80 (2) | 2.58 to 2.60 (1132) | 1.74 to 1.80 (2) | 2.16 to 2.19 (549) |
| Perl, which dates its log | 4.4 | 0.96 (0) | 1.40 (1015) | 1.00 to 1.07 (0) | 1.15 to 1.28 (431) |
| PicoRV32's `make test`, one round | 22.9 | 1.01 (1) | not run | not run | 1.03 (125) |

One rule came after this table: a file that was read and is written again has the next 0.1 s counted. That took the 100 short simulations to 4.10 (150), in one round, and left the counts of the Python, gcc and short cocotb flows as they were.

Sample has Count's answers at about a third of its added cost on long flows that log, and at half for a build. It gains nothing on tests of a few seconds, which are mostly counted. Its price is [W3591](bugs/W3591-an-unusual-lap-is-mistimed.md).

## Wrong guesses

- That only a program which polls need be counted. A report of speed reads the clock just once before its work, and bash, make and gcc all read it as they start.
- That cocotb would show the difference best. With conda-forge's Python 3.13, 0.7.0 already spent over half of its time in translated code, though it counted nothing. That was seen with `perf`, and not traced further.
- That ticks are enough. A short program has some 17,000, so a soak of 2 s of them ran for 74 s. A program's start now costs 1.5 ms.
- That `rdtsc` is always a reading. ld.so runs it in every program.
- That the calendar could step for any file that was read and changed again. `sim >log; grep PASS log` would cost a second a round. A cache also asks for the time by name, which `grep` does not.
- That such a file never needs a step. A script may ask a source's time only after it has changed it. So it gets one after work that was not counted.

## Where the clock starts

Giving files only their ranks, before a fixed start, would hide all of the host's dates. But Python's `.pyc` files, ninja and git hold exact times, so each test would compile Python's library again. So files keep their times, and the clock starts later than any
real one, in 2034. That leaves nearly two years before 32-bit times end. A release of 2033 must move it.

## The flows of 0.7.0

These were measured with `tine run`, in three pairs, before work was counted. Only PicoRV32 was run again.

| Test | Native seconds | Times native | Largest process in MiB: native, Tine |
|---|---|---|---|
| PicoRV32's `make test`: its firmware, then Icarus | 30 to 33 | 1.07 to 1.10 | 23, 27 |
| cocotbext-axi: one simulation with cocotb and Icarus | 41 to 45 | 1.09 to 1.15 | 48, 52 |
| One simulation with GHDL | 36 to 45 | 1.17 to 1.21 | 11, 15 |
| cocotbext-axi: nine simulations of 2 s, under pytest | 17 to 20 | 1.30 to 1.38: **missed** | 52, 61 |
| PicoRV32's `make test` under the `timeout` command, once | 32 | 1.94: **missed** | 21, 57 |
| VUnit's example `com`: GHDL for each file and each test | 15 to 16 | 2.3 to 2.4: **missed** | 39, 53 |
| Icarus's own 833 tests of SystemVerilog, of 20 ms each | 17 to 18 | 3.4: **missed** | 8, 17 |
