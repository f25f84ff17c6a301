# Public designs, from lists

Do real benches give their native logs with no line changed? Each was built twice from the same Verilator output, by its own makefile's flags, and run from a list on five
nodes of one slot. The lead was killed while tests ran. Every file that the native run left, its text too, was compared byte for byte.

| Design | Verilator; native compiler | Tests | Equal | Processor seconds: native; Tine |
|---|---|---|---|---|
| picorv32, with its trace and a VCD | 5.006; g++ | 3 | All | 1.6; 1.6 |
| VeeR EL2, as rtlmeter has it | 5.052; clang | 4 | All | 23; 24 |
| XuanTie E906, likewise | 5.052; clang | 3 | All | 42; 46 |
| OpenTitan, likewise | 5.052; clang | 5 | All | 542; 542 |

These are single runs on a host with a load of 50 to 90, at Verilator's `-Os`, so the times say little. The tests had an eighth of rtlmeter's iterations, and `+verilator+quiet`, as there.
Nothing had to be fixed. [A UVM bench](tools.md) and [two more designs](trial-of-lists.md) have their own pages.
