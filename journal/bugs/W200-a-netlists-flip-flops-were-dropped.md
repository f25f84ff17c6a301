# W200: a netlist's flip-flops were dropped in silence

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With cells such as `dff _12_(...)`, `diff` exited with 0 while a 1 moved through them, and `wave` lacked them.

**Cause:** Verilator keeps them only as `__Vcellout__` members. A member whose name matched no pattern was dropped, and so was every pointer.

**Fix:** A member that the model's code uses now has a name, or is of a listed kind of Verilator's scratch (`IsScratch`), or is named as not compared, with exit code 2. Where an instance's name ends is taken from Verilator's tree. A virtual interface is named as not compared.
To compare unknown members as bits was weighed: a temporary with a random first value would then be given as the parting.

A program of rules before 14 still lacks those names. So `diff` says that it does, and [never exits with 0](../incomplete-answers.md) over two executions of one.

**Test:** The tests of a netlist and of a virtual interface in `tests/debugging/test_diff_drops_nothing.py`, and `tests/releases/test_answers_about_old_programs.py`.

**Cost:** A design with a virtual interface, or with a kind of scratch that is not listed, gets exit code 2 where it got 0.
