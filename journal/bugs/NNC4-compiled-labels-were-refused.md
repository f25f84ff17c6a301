# NNC4: compiled code that took the address of its own label was refused

**Status:** fixed

**Showed:** "may be data, or the instruction vldmxcsr", for plain C++ built with `-fPIC` that has `&&label` beside a guard of the rounding mode. With `-mcmodel=large` too, any function may take its own address. cb8a028 ran both.

**Cause:** [NW10](NW10-table-that-the-flow-reaches.md)'s fix doubts a short run after a call, and a handler of exceptions, in any function that takes an address within itself. By its bytes, such a function cannot be told from one that finds a table so.

**Fix:** The compiler knows. It begins such a function with a `nopl` of its own, unless inline assembly there may have a directive, and the scan trusts what follows.

**Test:** `tests/toolchain/test_code_and_data.py::test_a_compiled_function_may_take_the_address_of_its_own_label`, which fails without the fix.

**Cost:** Seven bytes in each such function. One that another compiler built is still refused, like assembly, if a doubted instruction must trap. None in 40 Debian archives was.
