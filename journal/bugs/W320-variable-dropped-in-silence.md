# W320: a bench got none of the user's variables, and its default passed

**Status:** fixed

**Found by:** a trial as a new user.

**Showed:** a bench read `BENCH_SUITE` through DPI, and had a default. The user exported the variable. The default suite ran and passed, with no word.

**Cause:** the environment was fixed, no key or flag could add to it, and a `getenv` that found nothing was no warning.

**Fix:** the key `env` and the flag `--env`. The runtime reports each name that `getenv` did not find, and the node makes a warning of it if the submitter had that variable. See [the design](../what-reaches-a-test.md).

**Test:** `tests/semantics/test_variables.py`.

**Cost:** four bytes in each job for each variable of its submitter's. A program that searches `environ` by itself gets no warning. For commands, see [W3110](W3110-a-test-runs-with-other-inputs.md).
