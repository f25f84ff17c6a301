# W222: `peek` showed another signal if the model's folder was verilated again before the link

**Status:** open

**Known issue:** If two configurations give the very same C++ in one folder, `peek` and `blame` can use the other's indices and lines; use `--build`, and give each its own `--Mdir`.

**Breaks:** P133.

**Found by:** an independent tester of the clients.

**Showed:** two configurations were built in turn in one `obj_dir`, and each kept as an archive. Linked afterwards, the first showed one signal's value under another's name, and other words of a memory.

**Cause:** offsets come from the objects, but the trace's codes and the bounds from what the folder has at the link. Nothing checked that these belong together.

**Fix:** the compiler's pass notes the MD5 of each source in its object, and the model has no RTL names unless the folder's sources have those sums. See [rtl-from-verilator.md](../rtl-from-verilator.md).

The first fix compared the archive's date with the folder's. An archive that was copied or packed again afterwards had a new date, and still passed.

If the two configurations give the very same C++, the program gets the later one's bounds.

**Test:** `tests/debugging/test_folder_verilated_again.py`, whose case `copied afterwards` was expected to fail.

**Cost:** a model that an earlier release compiled has no sums, and so no names until it is compiled again.

**What is left:** to keep the bounds with the objects, which has not been tried. `test_a_configuration_with_the_very_same_cxx_lends_no_bounds`, in that file, is expected to fail.
