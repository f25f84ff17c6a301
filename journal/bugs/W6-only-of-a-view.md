# W6: `only()` of a view or a column dropped every write

**Status:** fixed

**Showed:** `only(deque | views::take(4))` and `only` of an Eigen column compiled, and nothing was merged.

**Cause:** Whatever was not a contiguous range was taken for an object, so the handle's own bytes were kept.

**Fix:** Neither is a place, by tine.h, so neither compiles: nor does any view that is not contiguous, `std::tie`, or a class with
its own assignment that cannot be made from nothing. For any other range, `only` throws if an element lies outside it.

**Test:** `tests/programs/only/range_of_scattered_elements_is_refused.cc` and
`tests/semantics/test_plain_builds.py::test_a_column_of_a_matrix_is_no_place`, which fail at 04c87ab.

**Cost:** A class that is not trivially copyable, is no aggregate and has no default constructor no longer compiles as a place.
