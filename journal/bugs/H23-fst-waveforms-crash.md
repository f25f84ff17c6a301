# H23: Verilator's `--trace-fst` crashed

**Status:** fixed

**Showed:** Every bench that wrote an FST waveform failed at its first dump.

**Cause:** The writer maps its temporary files shared and writable, which was refused.

**Fix:** Such a mapping now stands for its part of the file. Reads see it, and it is written back at `munmap`, forks, joins and the task's end.

**Test:** `tests/semantics/test_waveforms.py`, which compares with a plain build, and `tests/programs/files/stores_to_a_shared_mapping_reach_the_file.cc`, which
fails at 04c87ab.

**Cost:** Each fork and join compares a task's writable shared mappings with their files.
