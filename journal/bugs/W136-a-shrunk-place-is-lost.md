# W136: A container that shrank under `only` kept its old size

**Status:** fixed

**Found by:** an independent tester of the fix of W111.

**Showed:** A child assigned "ok" to a string "unset" that `only` named. The parent had five bytes, `ok\0et`, and the job was `ok`.

**Cause:** The place is the elements, and the size lies outside it. W111's check looked only for growth.

**Fix:** Any other size fails the child, by name. It is compared with the size at the fork, not with that when the options were made.

**Test:** `tests/programs/only/shrinking_a_named_place_is_a_failure.cc`.

**Cost:** None: each child now looks once at each named container, and not twice.

**A tester of the fix** let a string grow between the options and the fork. The check took the new size and the kept range the old, so "FAIL" came as "Fone". The fork now keeps the elements that there are then. `tests/semantics/test_silent_losses_at_a_join.py`.
