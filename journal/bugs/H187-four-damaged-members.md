# H187: runs are not listed once four of etcd's five members are damaged

**Status:** open

**Found by:** a reader of the journal's admitted holes (A48)

**Showed:** another bit of one run's entry was flipped in each of four members. `ls` did not list the run in 40 s of tries. An etcd too large to audit was not tried.

**Cause:** a member is rebuilt only when others outvote it: see [believing etcd](../believing-etcd.md).

**Tried:** no fix, for lack of time.

**Test:** `tests/progress/test_etcd_out_of_order.py::test_runs_are_listed_though_four_members_are_damaged`, which is expected to fail.

**Breaks:** P69.

**Known issue:** Listings fail if four of etcd's five members are damaged at once, no member is then rebuilt by itself, and an etcd that cannot be read in 2.5 s is not audited.

**In full:** If four of etcd's five members are damaged at once, listings fail. An etcd that cannot be read in 2.5 s is not audited.
