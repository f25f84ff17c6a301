# A26: going back took one turn of a loop for another

**Status:** fixed

**Found by:** a reading of [going-back.md](../going-back.md), which had not seen it.

**Showed:** After Ctrl-C at turn 4,343 of a loop, one `reverse-stepi` went to turn 2,760.

**Cause:** A pause was known by its registers and 512 bytes of its stack. The loop paid its ticks in advance, and kept its counter beyond an `alloca`.

**Fix:** Such a loop keeps its counter in a register or a spill slot. A pause is now known by 64 KiB of its stack, and by the 4 KiB under the frame pointer if that is further up.

**Test:** `test_turns_with_equal_registers_are_told_apart` in `tests/debugging/test_going_back.py`, which fails without the fix.

**Cost:** Each pause hashes as much of that as is in use; not measured.
