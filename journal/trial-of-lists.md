# A trial of lists, by the README alone

Two public designs were taken from their own makefiles to a report, with Debian's Verilator and no line changed. Times are of one run each, on a busy host, and
leave out a person's reading and typing.

| Design | Build | Result |
|---|---|---|
| wbuart32 | 20 s; 22 s natively | Lists, JUnit and `tine ls` about a minute after `make`. `helloworld` and `speechtest -i` gave their native text and waveforms (30 and 122 MB). Its self-checking modes call `fork`, and fail, saying so |
| dblclockfft | 141 s | **The README was not enough**: see the first two stumbles. After them, the three benches tried gave their native text and waveform |

## Stumbles

| Stumble | Now |
|---|---|
| `CXX=tine-c++` also built the design's generator, which writes to `../rtl`. It failed with no word from Tine | Tine says why; the manual says to build it plainly |
| A makefile that names `g++` outright failed with `recompile with -fPIE` | The manual gives a link named `g++` |
| The README's `TINE_CLUSTER=farm` broke after `cd` | It is absolute |
| A UART model polls and reads stdin in each cycle: 6.3 and 24 s, against 0.45 and 1.8 s natively | 2.3 and 8.4 s, as the runtime answers without the node. A trapped call still costs 2 µs. A first try gained nothing: to the runtime, a test is the root |

## Wrong answers, from about 90 probes of our own

| Passed, and should not have | Now |
|---|---|
| A coloured `UVM_ERROR`; `fail = "A.*B"` across a byte that is not UTF-8 | Each line is searched as a terminal shows it, and as it is |
| `UVM_ERROR : 1`, with the message elsewhere or in the middle of a line | The summary fails the test |
| An error in a log named by a glob, a folder or `{seed}`, or in the test's own `stdout.log` | All are searched |
| A misspelt name in `logs`, with only `fail` | A warning. Failing would wrong a bench that makes a log only for its errors |

`fail = ""` failed every test that printed; it now cancels the top's. Started directly, a program took `../out/x` for `./x`, and did not find `../sim/x` from `sim`; `..` now leads where it does on the host.

Left as they are: [NQK1](bugs/NQK1-two-draws-in-one-statement.md) and [NQA2](bugs/NQA2-timeout-waits-for-a-counted-loop.md). An error in the middle of a line is none, by rule 16. A match that spans
3 MB of one line is missed. `exit(256)` fails. A direct start keeps no modes or links that it made, and parts a file that it writes from its hard links. `tine ls` groups a test's failure apart from a plain run's equal one.

## What held

Refusals of `branch_at` for arguments and files; `expect`; `max_time` and `clock`; `--only`, `--failed-in` and `--night`; odd names; summed coverage, byte for byte; and lists as people save them. A cluster
of three gave the same verdicts and files as none. Each of its nodes was killed in turn under six tests that take 26 s natively, three of them branched. All six went on from checkpoints, with 12 to 15 s
of work kept. The one that was compared had its native log and coverage, and the branched run replayed.
