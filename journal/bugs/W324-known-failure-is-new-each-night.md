# W324: a known failure was new again on each night's seeds

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** with the program and the list unchanged, most failures of a section with `seeds = 60` were marked new each morning.

**Cause:** failures were compared by the numbered name, such as `random-7`, whose seed is another each night.

**Fix:** they are compared by section. Every report takes that from one function.

**Test:** `tests/commands/test_reports_of_tests.py`: `test_a_failure_of_a_seed_is_new_only_if_its_section_had_no_such_error`.

**Cost:** a listed seed that fails as another of its section did last night is not new.
