# W221: `peek` took its bounds from another command line than Verilator's

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** after `verilator '-DBASE=1 << 4'`, or `-DRST=_n -DBASE=8 -DPFX=u_`, `peek 'tb.mem[20]'` gave another word, with no warning.
So it did after `-CFLAGS " -g -DLO=8"`, any such `-CFLAGS` under CMake, `-f /dev/stdin`, or `'$CFG/defs.vh'` with no `CFG` at the link.

**Cause:** Verilator records its arguments joined by spaces, with `_` for `"`. The fix of [W122](W122-signals-showed-false-values.md) dropped each word that Verilator then rejected, and took any two underscores for quotation marks.

**Fix:** under `--build` or `--binary` the link takes the true arguments from the Verilator above it. Otherwise it makes one reading of the record. Either way it runs the whole Verilation again, and gives bounds only if
that writes the same C++. See [rtl-from-verilator.md](../rtl-from-verilator.md).

The first fix listed the records that have two readings, and gave no bounds for those. Testers kept finding more, and `'-DBASE=A -DEPTH'` leaves the very same record as two options, which is too common to refuse.

After a separate `make`, two readings that give the very same C++ are still not told apart. That is in docs/limits.md.

**Test:** `tests/debugging/test_verilators_command_line.py`. Its case `-DBASE=20 -DEPTH` was expected to fail.

**Cost:** the first link after each Verilation takes two to three times as long as that did.
