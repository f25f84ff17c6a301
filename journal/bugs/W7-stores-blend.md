# W7: two stores to one place blended, with no conflict

**Status:** open

**Known issue:** Two children that store to one word from prebuilt code, or under `-fno-tine-marks`, can blend their values with no conflict; build all such code with `tine c++`.

**Breaks:** P14.

**Showed:** 1 and 256 gave 257 by `>>`, `%n`, `fgets`, inline assembly and MMX. Text blended by `mbsrtowcs`, `wcsrtombs` and
`inet_ntop`.

**Cause:** None of these left marks.

**At first:** The pass marks assembly's outputs in memory, except in a barrier or atomic arithmetic, and MMX's two stores. There are
wrappers for `%n` in all of `printf`'s family, for more conversions, and for the C++ library's `>>`, `get`, `getline`, `read`,
`sgetn`, `to_chars` and `from_chars`. `fgets` marks all that it read. What is not in `abi/marked_functions.h` is still judged by
net change, as rule 4 says of prebuilt code; so is a store that assembly does not declare.

**Its test was:** `tests/programs/conflict/stores_that_the_compiler_cannot_see.cc` and `reading_from_a_stream_is_a_store.cc`, which fail
at 04c87ab.

**Its cost was:** Those functions of the streams are no longer inlined. Assembly that declares more than it stores can conflict there.

**What that fix left:** a store without a mark leaves only the bytes that it changed. Widening those to words would make neighbouring bytes conflict, and trapping each store takes microseconds. `tests/semantics/test_unseen_by_the_compiler.py` was expected to fail.

**Fix:** Every atomic change is marked, in assembly too, but for adding to an integer or subtracting from one. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_atomic_changes.py`.

**Cost:** Siblings that apply `fetch_or` or the like to one word conflict, and need a reducer.

**What is left:** 1 and 256 still give 257 from code that has no marks. To trap each store of such code would be sound, and slow; it has not been built. `test_two_stores_to_one_word_conflict`, in `tests/semantics/test_unseen_by_the_compiler.py`, is expected to fail.
