# W114: a store through a ruined pointer passed

**Status:** a limit

**Limits:** P18.

**Found by:** An independent tester of the admitted holes (A21).

**Showed:** Six letters replaced a pointer. The plain build crashed, and the test passed.

**Cause:** The heap and its marks fill 112 of the 128 TiB of addresses, and the node served a fault anywhere in them. Only a store's own mark caught it, and a test makes none.

**Fix:** A task of rules 14 protects each GiB of the heap until it allocates there, or joins a child that did. The node fails any access to such a part, or to its marks, which no sandbox has mapped. Children's slices lie far apart, so each that allocates leaves another gap. Every later child must protect each gap again, so only the 32 largest stay closed.

**Test:** `tests/isolation/test_wild_addresses.py::test_a_pointer_that_six_letters_have_replaced_fails_its_test`. `test_a_ruined_pointer_fails_after_a_large_fork` was expected to fail.

**Cost:** One more call as each test, and each child under `only(...)`, begins. 200,000 empty such children on one slot took 13.2 to 13.7 s of processor time, in place of 7.9 to 9.1 s with 0.5.0: 25 µs more for each. That is three runs of each, on a busy host. Children that keep everything now make that call too, and another at their first allocation; that was not measured.

**Why it is a limit:** A wild access may succeed on Linux too, and ours repeats. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/isolation/test_wild_addresses.py::test_a_ruined_pointer_into_what_a_large_fork_lent_reads_zero` asserts what happens, in place of the test that was expected to fail.
