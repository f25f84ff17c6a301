# NNC5: a vector with Boost's `offset_ptr` that grew still lost a sibling's stores

**Status:** fixed

**Showed:** [W19](W19-writes-lost-in-silence.md), for an allocator whose `pointer` is an `offset_ptr`. One child grew the vector, another stored in it, and the job was `ok` without that store.

**Cause:** [NW4](NW4-growth-with-another-allocator.md)'s fix read the vector's first pointer as an address. That kind holds a distance.

**Fix:** The pass knows that class by its name, and adds the two. It does so for `shrink_to_fit` too. Any other pointer that holds no address is left open in W19.

**Test:** `tests/programs/conflict/growing_writes_all_of_a_buffer_behind_an_offset.cc`, which is `ok` at cb8a028.

**Cost:** none.
