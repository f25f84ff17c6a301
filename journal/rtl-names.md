# From an RTL name to bytes

**The problem.** `tb.cpu.regs[5]` must mean the right bytes days later, when the build's folder is gone. We expected the debug information to be enough, with `__DOT__` for each dot. Reading Verilator's
output for a small design showed that it would lie in three ways.

| The debug information | The truth | Who knows |
|---|---|---|
| `regs` has 31 words | It is `[1:31]`, so word 5 is the fifth | Only the RTL, or a traced build |
| `lane[0].unit` has a member `in` | A class has what any instance needs. In this one nothing ever writes it | Only the generated code |
| `pc` has 8 bits | It has 5 | A comment in the generated header |

| Where to read those | Verdict |
|---|---|
| When the command runs | The files have changed by then, which is just when `diff` is wanted |
| In the compiler's pass | A compiler's cache does not see comments or the RTL, and would keep old answers |
| By running Verilator again, for its XML or JSON | Not built. It is exact, but repeats the front end, and needs the same folder, environment and version |
| **At the link, from the files that Verilator lists** | Chosen. VeeR EL2's 14 MB of C++ make a section of about 50 KB, and all of its link takes about 2 s on a busy host |

The RTL is only outlined: nothing is expanded or elaborated. A bound counts as known only if every declaration that could be meant agrees, and if one end is a number that leaves the other no choice, taking that not to be negative.
Otherwise the index is refused, and `[#N]` counts words. No memory in VeeR EL2's waveform needed that.

**A wrong guess:** that every name with `__V` is Verilator's own. Under 5.052 most of VeeR's flip-flops are kept only as `__Vcellout__INSTANCE__PORT`. Decoding those raised the signals that a plain build shares
with a dump from 1,191 to 3,201.

**Lines.** Generated code has no RTL lines, and one function holds many `always` blocks. So `blame` lists every line that assigns to the variable, through output ports, and beside it the C++ line of the store, which is exact.
