# B9: the libraries' bookkeeping gave false conflicts

**Status:** fixed

**Showed:** Children conflicted over a local `synchronized_pool_resource`, an `istream` over a `filebuf`, and `ungetwc`.

**Cause:** glibc counts each key's uses. `gcount` and the wide push-back buffer were merged.

**Fix:** A deleted key goes back to how it began. `gcount` travels with a stream's format. The wide push-back buffer is left out
with its `FILE`.

**Test:** `tests/programs/bookkeeping/pools_and_pushed_back_characters_never_conflict.cc`, which fails at 04c87ab.

**Cost:** none.
