# W114: a store through a ruined pointer passed

**Status:** open

**Known issue:** After a `tine::fork` that keeps everything, a load or a store through a ruined pointer may succeed where a plain build would crash. So may one that lands within 2 GiB of the heap that is in use, in the runtime's own TiB, or among their marks.

**Found by:** An independent tester of the admitted holes (A21).

**Showed:** Six letters replaced a pointer. The plain build crashed, and the test passed.

**Cause:** The heap and its marks fill 112 of the 128 TiB of addresses, and the node served a fault anywhere in them. Only a store's own mark caught it, and a test makes none.

**Fix:** A task of rules 14 protects the heap from 1 GiB past its last allocation. The node fails any access there, or to the marks of that part, which no sandbox has mapped. Children under `only(...)` do the same. A fork that keeps everything lends addresses from all over the heap, so it still opens all of it. To close that again would take a protection for each gap between what children have kept.

**Test:** `tests/isolation/test_wild_addresses.py::test_a_pointer_that_six_letters_have_replaced_fails_its_test`. Its case `joined` is expected to fail.

**Cost:** One more call as each test, and each child under `only(...)`, begins. 200,000 empty such children on one slot took 13.2 to 13.7 s of processor time, in place of 7.9 to 9.1 s with 0.5.0: 25 µs more for each. That is three runs of each, on a busy host.
