# B101: false conflicts on `system()`, a joined child's file, a mapped output, a memory stream and the signal stack

**Status:** open

**Found by:** an independent tester of the core and of tools

**Showed:**

1. Children that each called `system` conflicted in `intr` or `quit`, which the program does not have.
2. A parent that appended to its joined child's file ended with "both made the file", and its bytes were in no file.
3. Children under `only(...)` conflicted over an output that an ancestor had mapped with `MAP_SHARED`, even if they never touched it.
4. Two children that printed to one `FILE` from `open_memstream` conflicted inside it.
5. Two children that each handled a signal conflicted on their parent's `sigaltstack`.

**Cause:** (from reading the code)

1. glibc's `system` saves two signal actions in statics, which library_state.txt lists as `merged`.
2. `OutFiles::EndsInherited` looks only among inherited files, and not among joined ones.
3. `FlushMappings` writes back every inherited mapping that a child does not keep, and takes each difference from the file for the child's own store.
4. `RemoveStreams` finds streams by `_IO_list_all`, where the C library does not put this kind.
5. `ChooseWhatIsKept` does not leave the inherited signal stack out of the merge.

**Fix:**

1. With [W112](W112-a-tools-replies-are-lost-doubled-or-reordered.md).
2. From rules 14, a write at the end of a joined file is an append too.
3. A task writes back only its own mappings. Stores to an inherited one are merged or dropped as memory.
4. The conflict is true, since both children write one text. Making the `FILE` private would lose that text. The report now names the stream and the remedy.
5. A child that ran a handler on that stack drops it from its writes. The fork cannot: a program may have reused the memory without saying so.

**Test:** `tests/semantics/test_false_conflicts.py`.

**Cost:** a task that appends to a joined file copies it once.

**Fixes 3 and 5 each lost stores,** as their tester found. A child that renamed a mapped scratch file into `/out` delivered its old bytes: it now writes that mapping back (`test_mapped_scratch_file_as_output.py`).
A child that reused its signal stack as plain memory lost what it stored there. Now the top 256 KiB are put back as a handler returns, at two copies for each such signal, and are dropped only if they are still so at the end. Putting them back was not enough alone, since the handler's stores leave marks.
The frames of a handler that jumps out stay, since a false conflict is better than a lost store: that case of `test_sound_uses_of_inherited_state.py` is expected to fail.

**Breaks:** P24.

**Known issue:** Children that leave one inherited `sigaltstack` by `siglongjmp` conflict; have each allocate its own.

**In full:** Siblings whose handlers leave one inherited `sigaltstack` by `siglongjmp` conflict there. Have each child allocate its own.
