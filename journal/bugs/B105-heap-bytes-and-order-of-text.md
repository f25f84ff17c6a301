# B105: `heap_bytes` miscounts, and a cluster reorders stdout and stderr

**Status:** fixed

**Found by:** an independent tester of the core and of reports

**Showed:**

1. Under a `heap_bytes` of 8 MiB, a child that trimmed its mappings was refused at its eighth arena of 64 KiB, and one that took 64 MiB by `sbrk` never was.
2. On a cluster, `./prog > log 2>&1` and `tine run` gave all of stdout before stderr. Without a cluster, and from `tine logs`, the lines were in the order of writing.

**Cause:** (from reading the code)

1. `Unmap` gives nothing back to the budget until a mapping's last page has gone, and `SetBreak` never charges it.
2. `Following::PassOn` shows each reply's stdout and then its stderr, without the run's text spans.

**Fix:** Of the first, both now count, and a join brings the count. Of the second, a lead keeps both streams in one `TextTail`, and its news says how they alternate. A client that has fallen behind that tail reads on in the running record, where it used to wait for the run's end.

**Test:** `tests/bounds/test_stated_limits.py::test_heap_bytes_stops_a_child_that_leaks_by_sbrk`, `tests/programs/heap/the_cap_counts_the_break_and_no_unmapped_page.cc` and `tests/commands/test_order_of_text_on_a_cluster.py`.
