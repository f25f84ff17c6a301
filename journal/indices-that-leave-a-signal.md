# Indices that leave a signal

## The problem

A chunk sleeps until a byte that it uses changes, and for `v[i]` the pass listed the bytes of `v`. But Verilator checks only where a part-select begins, so one can [hang over](bugs/W3101-a-select-that-hangs-over.md) into the next signal.
That breaks two things: the neighbour wakes nothing, and the statement may be moved past the neighbour's writer.

## The options

| Option | Why, or why not |
|---|---|
| List the neighbours as read | Every select would be woken by signals that it never reads. And an index such as a port's has no bound that can be proved, so the list has no end |
| Treat each unproved index as reaching outside | No reader of a memory or a register file would sleep |
| Make bits past the end read as 0, in both of Tine's builds | Then Tine would pass a design that the plain build fails |
| **Check the index as the chunk runs** | Chosen. A stray read keeps the chunk awake, and a stray write wakes everything. The optimiser removes the checks that it can prove |

None of the first three was built. The check comes too late to mend the order of statements, so for order alone a select counts as using its neighbours: 8 bytes for a read, and the vector's own width for a write.
Verilator's helpers for selects are inlined, so that one check covers them too. A variable that a select writes has twice its room.

The first tests of this passed without the fix, since the runtime keeps cheap logic awake. Their designs now have costly logic.

## What it costs

These are RTLMeter's designs, on Verilator 5.052, built with no option by 0.7.0 and with this change. The two ran at once on one core of a host whose load was 30 to 150, three times, and gave the same text. The figures are processor seconds.

| Design | Cycles | 0.7.0 | With the checks | Building: 0.7.0; now |
|---|---|---|---|---|
| XuanTie E906 | 500,000 of `cmark` | 3.27, 3.34, 3.38 | 3.31, 3.41, 3.43 | 104; 102 |
| Vortex mini | 400,000 of `sgemm` | 2.49, 2.38, 2.33 | 2.55, 2.40, 2.35 | 152; 148 |
| BlackParrot 1x1 | 400,000 of `cmark` | 3.49, 3.54, 3.39 | 3.49, 3.52, 3.39 | 150; 153 |
| VeeR EL2 | 500,000 of `cmark` | 4.98, 4.81, 4.93 | 4.95, 4.81, 4.93 | 82; 86 |
| XuanTie C906 | 400,000 of `cmark` | 4.43, 33.64, 5.15 | 10.41, 31.83, 5.13 | 163; 167 |
| OpenTitan | 60,000 of `sha` | 2.67, 2.30, 2.92 | 2.69, 2.30, 2.96 | 1,211; 1,245 |

So it costs up to 2%, but for C906's first pair. Its first two pairs fell in the host's worst load, and were not repeated. XuanTie C910 was not measured.

Of Verilator's own tests, 215 that have selects, structs or indexed arrays were tried with `-ftine-skip-audit=1` beside `-fno-tine-skip`, outside the repository. 174 gave the same text and exit code, and 160 of those ran to their own end.
None differed. The driver could not Verilate or build 38, and three outlasted it. The rest of that suite has not been run since this change.
