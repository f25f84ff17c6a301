# W203: `blame` listed only innocent lines

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** It missed a store through a clocking block or a generic interface port, a written argument or output port with a path, and a `.*` beside any other assignment.

**Cause:** The scanner followed paths only for plain assignments, and only through instances.

**Fix:** Ports and arguments follow paths as assignments do. A path goes through clocking blocks, modports, generic ports, typedefs of interfaces and members of objects. A `.*` counts if its module has that port, and the instance does not connect it by name.
Writers are still found in the text. Taking them from Verilator's tree was not tried, for lack of time. [A25](A25-blame-missed-writers.md) has what is left.

**Test:** `tests/debugging/test_blame_through_paths.py`. Debian's Verilator has no generic port, so that has no test.

**Cost:** A store through a generic port is listed for every interface that has the name. For an alias in a clocking block, the line listed is the alias's.
