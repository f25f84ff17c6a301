# W7: two stores to one place blended, with no conflict

**Status:** open

**Showed:** 1 and 256 gave 257 by `>>`, `%n`, `fgets`, inline assembly and MMX. Text blended by `mbsrtowcs`, `wcsrtombs` and
`inet_ntop`.

**Cause:** None of these left marks.

**Fix:** The pass marks assembly's outputs in memory, except in a barrier or atomic arithmetic, and MMX's two stores. There are
wrappers for `%n` in all of `printf`'s family, for more conversions, and for the C++ library's `>>`, `get`, `getline`, `read`,
`sgetn`, `to_chars` and `from_chars`. `fgets` marks all that it read. What is not in `abi/marked_functions.h` is still judged by
net change, as rule 4 says of prebuilt code; so is a store that assembly does not declare.

**Test:** `tests/programs/conflict/stores_that_the_compiler_cannot_see.cc` and `reading_from_a_stream_is_a_store.cc`, which fail
at 04c87ab.

**Cost:** Those functions of the streams are no longer inlined. Assembly that declares more than it stores can conflict there.

**Left:** a store without a mark leaves only the bytes that it changed. Widening those to words would make neighbouring bytes conflict, and trapping each store takes microseconds. `tests/semantics/test_unseen_by_the_compiler.py` is expected to fail.

**Breaks:** P14, P15.

**Known issue:** Two children's stores to one word can blend with no conflict if they are made by a prebuilt library, by code built with `-fno-tine-marks`, or by atomic arithmetic. Build what writes shared results with `tine c++`.
