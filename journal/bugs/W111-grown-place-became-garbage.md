# W111: a place of `only` or of a reducer that grew became garbage

**Status:** fixed

**Found by:** An independent tester of the core.

**Showed:** A short `std::string` under `only`, to which a child assigned a longer one, held the bytes of a capacity. A `std::pmr::vector` under `sum` lost every count. The job was `ok`.

**Cause:** Only `free` showed that a named place had gone, and neither frees anything.

**Fix:** A place that is a container's elements remembers the container. A child fails as it ends if those have moved, or have grown where the growth is not kept. That also covers a move assignment, and growth within the capacity. A parent that moves a reducer's elements out of an arena fails at the join.

**Test:** `tests/programs/only/growing_a_named_place_without_a_free_is_a_failure.cc`.

**Cost:** Each child looks twice at each named container; not measured. `ForkOptions` has another layout, so an older object file that forks does not link.
