# NPJ1: `MAP_FIXED` on unmapped pages shared them with `malloc`

**Status:** fixed

**Found by:** [the check of the new rules](../new-rules-check.md).

**Showed:** A program reserved addresses, unmapped them and mapped them again with `MAP_FIXED`. Later allocations lay in the same bytes, and the run was `ok` with a wrong sum.
And `munmap` of part of a `PROT_NONE` mapping, which 4659980 allowed, failed the task.

**Cause:** Nothing recorded which pages were mapped. `MAP_FIXED` took any address in the heap, and `munmap` read the memory below its address as if a block began there.

**Fix:** The runtime lists the pages that `mmap` gave, and a join brings the changes. `MAP_FIXED` elsewhere fails the task by name. A block is freed with its last page, in any order.

**Test:** `tests/programs/calls/unmapped_pages_cannot_be_mapped_over.cc` and `mapping_is_freed_with_its_last_page.cc`.

**Cost:** One entry in a map for each mapping. Linux would allow `MAP_FIXED` on unmapped pages.
