# NNC3: a program with mbed TLS's AES was refused

**Status:** fixed

**Showed:** "the bytes at 0x5c4f11 may be data, or the instruction aeskeygenassist", with Debian's `libmbedcrypto.a`. cb8a028 ran it.

**Cause:** [NW10](NW10-table-that-the-flow-reaches.md)'s fix trusted no short run after a call within a function, since such a call may only be taking the address of a table. This one calls a subroutine.

**Fix:** The scan follows the subroutine. If it comes to a `ret` with the stack as it was, and has no other use for `%rsp`, what follows the call is code.

**Test:** `tests/toolchain/test_code_and_data.py::test_a_trap_can_follow_a_call_of_a_local_subroutine`, which fails without the fix.

**Cost:** Up to 128 more instructions are decoded for each such call.
