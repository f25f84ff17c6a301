# W18: a load from the marks or the monitor depends on the node

**Status:** partly fixed

**Showed:** a load aimed at the marks of a written block fails the task with 64 MiB and reads 0xff with more. One aimed at the monitor reads something else on every run.

**Cause:** both lie in the task's address space, and are readable while they are mapped.

**Fix:** a wild access that faults in the marks of memory in use now aborts the job, as a store that lands there does. So a child that reads its own marks has at most one answer. The monitor now wipes its list of changes, its report and the number of its core before the program goes on. The testers' reproducer then gives one answer, but a dump of the whole monitor on two sizes of node still differed in 4 bytes: the kernel's frame for the last fault must last until the program resumes. The tray, and the doorbell before Linux 6.6, are not wiped either. No way was found to make the load itself fault. Tried on this host: a page mapped for writing alone can still be read; there are no protection keys, and those that other processors have cannot forbid reading alone; and with the monitor's pages closed while the program runs, the kernel cannot deliver a fault and kills the process, while closing and opening cost 4 µs an exchange. By argument: a check before each load misses `memcpy` and `strlen`, through which smashed pointers are mostly read. Marks that act as memory would make every wild load among them succeed, against rule 13. A random place for each sandbox would satisfy the reproducer, but a stray pointer would hit as often as now. The vsyscall page, a third such place on a few hosts, is closed: see [K24](K24-what-the-scan-cannot-see.md). See [wild-addresses.md](../wild-addresses.md).

**Test:** `tests/isolation/test_hostile_programs.py::test_a_wild_load_from_marks_that_were_evicted_gives_no_second_answer`, and `::test_a_wild_load_from_the_monitor_does_not_tell_which_core_ran_the_task`, which fail at cb8a028. `tests/isolation/test_hostile_programs.py::test_a_wild_load_is_a_bad_access_whatever_is_mapped`, expected to fail.

**Cost:** such a fault aborts the job, where it failed one task. A few hundred bytes are cleared at each stop.

**Known issue:** A wild pointer that lands exactly in Tine's own memory, far above the task's, may abort the job; or, if it is only read, may not be caught, and the result can then still differ between runs. A random pointer does so about once in 2^27 tries for each MiB that the task writes. `tine replay` reports any difference that follows.
