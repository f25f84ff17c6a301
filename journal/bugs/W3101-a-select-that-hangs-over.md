# W3101: a model sleeps through a select that hangs over, or through a write past a member

**Status:** fixed for selects and for members of `rootp`; W3560 is left

**Found by:** an independent tester of skipping, and one who tried what the manual admitted.

**Showed:** With `line[8 * offset +: 32]` hanging over the line's end, a test that failed in the plain build passed in the default one. A sound design that dropped those bits had its whole list
aborted by the audit. A bench's `(&root->a)[n] = 1` was slept through.

**Cause:** The pass took every variable index to stay in its array. Verilator's C++ does not keep to that: it reads, and under 5.006 writes, the words after the vector, which are the next signals.

**Fix:** [No index is trusted](../indices-that-leave-a-signal.md). Each is checked as the chunk runs, and so are a bench's writes to `rootp`'s arrays. A bench that uses a scalar's address as an array's exposes its module.
A write through a pointer that the bench has kept, to an array or a port, is still open, as [W3560](W3560-a-write-past-a-kept-pointer.md).

**Test:** `test_selects_that_hang_over_agree_with_the_plain_build_in_every_signal` and `test_a_bench_may_write_one_signal_through_anothers_address`, in `tests/skipping/test_strays.py`.

**Cost:** [The entry](../indices-that-leave-a-signal.md#what-it-costs) has the times. A bench that passes a scalar member of `rootp` to a function by reference now loses most of skipping's gain; passing its value keeps that.
