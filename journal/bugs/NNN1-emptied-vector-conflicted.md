# NNN1: a vector that was emptied and shrunk conflicted with a store to its old block

**Status:** fixed

**Showed:** One child stored to a vector's element. The next called `clear()` and `shrink_to_fit()`, and they conflicted, though that only frees the block, and a free writes just its first byte. So it was for a string that was assigned a longer one, and a `realloc` to a smaller size.

**Cause:** [W19](W19-writes-lost-in-silence.md)'s first fix wrote all of the old block, whatever had moved out of it.

**Fix:** Only the bytes that move are written, as for any other copy. The note of which buffer is about to be freed is gone.

**Test:** Rule 4 has since changed, and such a store conflicts ([frees.md](../frees.md)). `tests/programs/conflict/leaving_a_block_writes_what_did_not_move_too.cc` holds the new rule.

**Cost:** none. Unused capacity no longer counts ticks.
