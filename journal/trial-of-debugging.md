# A trial of debugging, by the manual alone

A language model that had read only the README and docs/ was given two copies of picorv32, with its own bench and firmware, one with a planted bug. It did not
compare or search the RTL, and opened it only at lines that Tine named. This was at 75c44e29, with Verilator 5.052 and `--trace`. Times are of one run each, on 32 cores
with a load of over 100.

**It found the line:** a load of a word's third byte had its lowest bit set while two bits of the cycle counter were. Both runs *pass*, after 30.8 million
cycles and 14 core-seconds; the second prints `slu` for `slt`. `diff` named the one signal, `blame` gave seven lines, and two `peek`s chose among them.

| Command, in order | Wait, s | Core-seconds | Gave |
|---|---|---|---|
| `run --tests`, with `max_time` | 0.3 | 0.1 | A failure that said to add `clock`, which was right |
| `run --tests`, each | 24 | 14 | The native build's text. That took 10 and 12 core-seconds |
| `ls` | 0.03 | 0.01 | Both ok. Only their text showed the bug |
| `diff` | 398 | 395 | Time 30,379,050, in 1 of 525 signals. A first try was given up after 100 silent seconds, and this one ran beside the next seven rows |
| `peek --end`, the first of each run | 23, 31 | 18, 19 | The registers, which were equal |
| `wave` of the last 10,000 cycles | 0.8 | 0.4 | |
| `diff --from 30800000` | 0.6 | 0.3 | Parted already |
| `diff --from 30000000 --scope CORE` | 4.8 | 4.9 | The same time and signal as the whole `diff` |
| `blame --time` of that signal | 0.7 | 0.3 | Seven lines, the faulty one among them |
| `peek --time`, each | 0.1 to 0.3 | 0.1 | The bus's word, the size, and the address's low bits |
| `debug --time`, `watch`, `reverse-continue` | 2.1 | 0.8 | The store, with `blame`'s two values |
| `diff --scope` of one signal, after all those replays | 23 | 215 | Parted two cycles later |

## Against a native build's dump

| | Compared | Differed |
|---|---|---|
| `wave`, as VCD | All 489 signals under the top module, over 2,000 cycles around the bug and the last 10,001 | None |
| `peek` | 40 random signals and times | None |
| `blame` | The time, and the old and new values, of the same 40 | None |

The native dump has no words of the register file or the RAM, so those were not compared. Nor was an FST.

## Stumbles

| Stumble | Now |
|---|---|
| The manual said that `diff` uses all cores. A test that passes within a minute has no checkpoints, so it got about one, took 14 times both tests' processor time, and showed no progress | The manual says so, and to give `--from`. It is no faster |
| The manual came to `diff` last, though it is the shortest way when last night's run is there | It says so |
| `peek reg_pc`, without its path, offered `resetn` and `trap` as the nearest, and said that Verilator may have optimised it away. It was there, three modules down | The manual asks for the whole path. The message still misleads |
| With `clock`, times were one less than the bench's count of edges: its clock is high in the first evaluation, which is no edge to Verilator either | The manual says so |
| `debug --time` stopped in the inlined `eval`, where the bench's `top` is unknown. With no watchpoint set, `reverse-continue` then took 56 s to reach the start | The manual says `up` |
| `diff --from T` says that the runs "part at" T when they parted before it | As it was |
| `wave` counts 33,293 signals where `diff` counts 525, as it counts each word of the RAM | As it was |
