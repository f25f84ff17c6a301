# NW4: a `pmr::vector` or a short string that grew still lost a sibling's stores

**Status:** fixed

**Showed:** W19, for any vector or string whose allocator has a state, and for a string that left its own room. Likewise for pages that `mremap` moved.

**Cause:** The pass took the container's first word for its buffer, but there it is the allocator. And the old bytes were stored only when
they were freed, which an arena never does.

**Fix:** The pass counts from the container's end, and says how many bytes moved. If another task can see those, they are stored again at
once.

**Test:** `tests/programs/conflict/growing_writes_all_of_a_buffer_of_any_allocator.cc` and `moving_a_mapping_writes_all_of_it.cc`, which fail without the fix.

**Cost:** Growing an inherited container marks its old elements twice.
