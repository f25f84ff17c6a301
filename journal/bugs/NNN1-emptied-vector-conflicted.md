# NNN1: a vector that was emptied and shrunk conflicted with a store to its old block

**Status:** fixed

**Showed:** One child stored to a vector's element. The next called `clear()` and `shrink_to_fit()`, and they conflicted, though that only frees the block, and a free writes just its first byte. So it was for a string that was assigned a longer one, and a `realloc` to a smaller size.

**Cause:** [W19](W19-writes-lost-in-silence.md)'s first fix wrote all of the old block, whatever had moved out of it.

**Fix:** Only the bytes that move are written, as for any other copy. The note of which buffer is about to be freed is gone.

**Test:** `tests/programs/conflict/freeing_writes_nothing_that_did_not_move.cc`, which fails without the fix in all but `child`.

**Cost:** none. Unused capacity no longer counts ticks.
