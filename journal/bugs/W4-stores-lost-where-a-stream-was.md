# W4: stores were lost in memory that was taken for a library's bookkeeping

**Status:** fixed

**Showed:** Children's plain stores vanished where a stream had been: after a child destroyed it, or when an arena was reused with
no destructor. So did those to what a program's own `setenv` allocated. A facet's count had the same fault.

**Cause:** A fork left those bytes out for good, on the evidence of a stale vtable pointer. And `--wrap` takes a name, whoever
defines it.

**Fix:** A fork now only claims such bytes (`guest/claims.h`). A child that ends and finds them changed asks its node whether it
stored there with marks. If so, and no inline function of the library has reported working on that object, they are merged and
conflict like any others. They are merged too if the object's bytes no longer make sense. A place of `only` or of a reducer is
never claimed. The runtime checks a `filebuf` for consistency before it touches one, and a parent hears of every stream that a
child destroyed. A wrapper steps aside for a function of the program's (`guest/namesakes.h`). We went through the rest of what a
fork leaves out: `FILE`s and locales are on lists that only their own destruction changes, and the libraries' variables are known
by the linker.

**Test:** `tests/programs/bookkeeping/stores_where_a_stream_was_*.cc` and
`tests/semantics/test_plain_builds.py::test_what_a_namesake_allocates_is_merged`, which fail at 04c87ab.

**Cost:** A call in each inline function of a stream. A child that changed an inherited stream makes one more call of its node,
which seals its writes. A new call, `kHasStored`, under rules version 9.
