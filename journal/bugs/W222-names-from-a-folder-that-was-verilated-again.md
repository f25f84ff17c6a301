# W222: `peek` showed another signal if the model's folder was verilated again before the link

**Status:** open

**Found by:** an independent tester of the clients.

**Showed:** two configurations were built in turn in one `obj_dir`, and each kept as an archive. Linked afterwards, the first showed one signal's value under another's name, and other words of a memory.

**Cause:** offsets come from the objects, but the trace's codes and the bounds from what the folder has at the link. Nothing checked that these belong together.

**Fix:** the model has no RTL names if the archive or object that had it is older than the `MODEL.cpp` in the folder, both by that file's date and by Verilator's record of it.

An archive that is copied or packed again afterwards has a new date, and still passes. Contents would tell, but the line table of a model's object, as clang 19 writes it, had no MD5 sums.
The compiler's pass could record them; that was not tried. Nor need the C++ differ where only a memory's bounds do.

**Test:** `tests/debugging/test_folder_verilated_again.py`. The case `copied afterwards` is expected to fail.

**Cost:** an archive loses its names even if Verilator wrote the same files again.

**Breaks:** P133.

**Known issue:** If Verilator writes another configuration into a model's folder, and an earlier archive of that model is then copied and linked, `tine peek` may show other signals' values. Give each configuration its own `--Mdir`.
