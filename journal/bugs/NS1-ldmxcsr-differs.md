# NS1: `ldmxcsr` had one answer on AMD and another on Intel

**Status:** fixed

**Showed:** on an AMD EPYC, setting bit 17 of MXCSR succeeded. By Intel's manual it faults there.

**Cause:** the scan let the instruction run natively.

**Fix:** it traps, and the monitor carries it out, failing the task for any bit above the low 16.

**Test:** `tests/toolchain/test_code_and_data.py::test_a_reserved_bit_of_mxcsr_fails_on_every_processor`, which fails at 04c87ab on AMD.

**Cost:** each change of the rounding mode or of the exception flags is an exchange with the node, about 10 µs. So is each call of a libm function that must switch the mode, while it is not the default.
