# W221: `peek` took its bounds from another command line than Verilator's

**Status:** open

**Found by:** an independent tester of the clients.

**Showed:** after `verilator '-DBASE=1 << 4'`, or `-DRST=_n -DBASE=8 -DPFX=u_`, `peek 'tb.mem[20]'` gave another word, with no warning.
So it did after `-CFLAGS " -g -DLO=8"`, any such `-CFLAGS` under CMake, `-f /dev/stdin`, or `'$CFG/defs.vh'` with no `CFG` at the link.

**Cause:** Verilator records its arguments joined by spaces, with `_` for `"`. The fix of [W122](W122-signals-showed-false-values.md) dropped each word that Verilator then rejected, and took any two underscores for quotation marks.

**Fix:** `verilator_words.cc` reads the line once, from the left. A definition's value goes on until an option or a file. The link gives no bounds, and warns, if Verilator rejects the word after a definition,
if an underscore that opens a value may be closed in a later word, if `_x_` is also a name in the RTL, if no makefile shows where `-CFLAGS` ended and a definition follows,
if a file came through a pipe, or if a source cannot be found. [rtl-shapes.md](../rtl-shapes.md) has the other options.

One part is left. `'-DBASE=A -DEPTH'` and the two options `-DBASE=A -DEPTH` leave the very same record, and the second is too common to refuse.

**Test:** `tests/debugging/test_verilators_command_line.py`. Its `test_a_macro_may_have_what_looks_like_an_option` is expected to fail.

**Cost:** the RTL is searched once more for each macro that is a string. A string that has a word like an option, as in `-DARGS="a -b"`, now costs the bounds. So does a definition after `-CFLAGS` or `-LDFLAGS` under CMake; one before them does not.

**A tester of the fix** got another word after two rare quotings in `-MAKEFLAGS`, which are now in doubt, and no bounds after `-j 4 -MAKEFLAGS "-j 4"`, which now has them. `$(NAME)` in that option, or a quoted value with a `-D` after its first word, still gives none. That now takes in `OPT="-DVL_X -DFOO"`, whose underscore may be a closing quotation mark.

**Breaks:** P133.

**Known issue:** If a macro's value on Verilator's command line has a space before what is also an option, as in `'-DX=A -DEPTH'`, `tine peek` may take indices from a design with `X=A`. Write `A - DEPTH`, or use a file for `-f`.
