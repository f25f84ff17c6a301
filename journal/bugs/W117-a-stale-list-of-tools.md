# W117: a short cut made sound tests fail, for a tool that was listed

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** a node was cut off for 3 s during `cluster tools --set`. Of a list that was submitted afterwards, 22 of 500 tests failed with "it is not a listed tool".

**Cause:** the node went by its own copy of the configuration, and took tasks before its watch had caught up. The refusal was logged, and so became the answer.

**Fix:** before its first refusal in a run, a node reads the configuration from etcd. A tool that was just taken off the list may still start on such a node, which fails no test.

**Test:** `tests/progress/test_newly_listed_tool.py`.

**Cost:** one read of etcd for each node and run that refuses a tool. Such a task waits while etcd is away.
