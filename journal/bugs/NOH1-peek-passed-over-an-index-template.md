# NOH1: `peek` passed over an `operator[]` that is a template

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** A class derived from `std::array` reversed its index with `operator[](auto)`. `peek` and `blame` of `lanes[0]` answered about another element.

**Cause:** An instance is called `operator[]<unsigned long>`, and is described only in the files that use it. So the base's operator was found.

**Fix:** Every file's description of the class is searched for an instance, and such an index is refused, as for any other operator of the class's own.

**Test:** `tests/debugging/test_peek.py::test_an_index_operator_that_is_a_template_is_not_taken_for_the_librarys`, which fails without the fix.

**Cost:** An index into a class that only inherits its operator reads the outline of all the debug information; not measured.
