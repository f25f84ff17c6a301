# NQK1: two random draws in one statement come in another order than with g++

**Status:** open

**Found by:** comparing a bench's text with its g++ build's, in [a trial](../trial-of-lists.md).

**Showed:** with one seed, `$display("%x %x", $urandom, $random)` printed the same two numbers, exchanged. A plain clang build printed what Tine did.

**Cause:** Verilator 5.052 makes them arguments of one C++ call, whose order of evaluation is the compiler's choice. Tine's pass runs after clang has made it.

**Test:** `tests/semantics/test_timed_bench_from_a_list.py::test_two_draws_in_one_call_come_in_the_order_of_a_gcc_build` is expected to fail.

**Breaks:** P24.

**Known issue:** Two random draws in one statement may come in another order than with g++; to compare, make the plain build with clang.

**In full:** A bench that draws two random numbers in one statement may get them in another order than its g++ build does. To compare the two seed for seed, make the plain build with clang.
