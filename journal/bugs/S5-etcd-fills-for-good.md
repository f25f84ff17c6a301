# S5: jobs with long arguments filled etcd for good

**Status:** fixed

**Showed:** About 500 jobs with 480 KB of arguments raised etcd's NOSPACE alarm. Nothing ran or could be removed, even after a restart. After the first fix, 900 runs a night with 1,000 inputs each filled etcd in 40 nights.

**Cause:** etcd kept 10,000 revisions whatever their size, within 2 GiB, and nothing cleared its alarm. A run's entry had all its arguments, and 110 bytes for each input.

**Fix:** The quota is 8 GiB. A thread beside each member compacts by bytes, and on an alarm compacts, defragments and disarms. Jobs are refused from three quarters of it, naming `rm` and `bin purge`, which still work.
No entry is large any more. A job of over 4 KiB is a file, and more than 64 inputs are kept in 64 groups; see [the format](../../docs/formats/catalog.md#large-jobs). Those are parts like any other, on three disks before the
job is accepted. With 1,000 inputs an entry has under 4 KiB, so by calculation 6 GiB is some 1,700 nights of 900.

**Test:** `tests/progress/test_full_etcd.py`, whose first two tests fail at 04c87ab, and whose `test_a_year_of_runs_with_a_thousand_inputs_fits_in_etcd` fails at cb8a028; `tests/durability/test_many_inputs.py`; `JobParts`, in `src/cluster/catalog`; `WholeNodes.KeepThemForLargeJobs`.
With a quota of 24 MiB, 629 jobs on three nodes kept their answers through alarms every few seconds and a dozen kills, and no era began.

50,000 small runs were stored on four nodes of 256 MiB: 13,000 had run, and the rest were imports that share one record. The code was 253518c with the fixes of S5 and NU1, which are in 6025a77.
The host's load was about 100 on 32 cores, so the times say little. Each step was made once.

| | Time | Most that any node had taken so far |
|---|---|---|
| Restart of all nodes | 40 s | 43 MiB |
| `ls`; a shortened id, during the repair that follows | 31 s; 41 s | 82 MiB |
| 16 shortened ids at once | 100 s | 87 MiB |
| That repair, of all 50,000 | 6 minutes | 87 MiB |
| Repair of all 50,000 after one node's disk was emptied | 2 minutes | 87 MiB |

Afterwards all were acknowledged, and none was short of copies. `cluster status` gave up on counting those, and said "unknown". Just after the runs were stored, etcd had 46 MiB in use, with its history.
At that rate, 960 bytes a run, 6 GiB is 7,400 nights of 900. Each `ls` and each steward's survey reads every entry, so those grow slow long before that.

**Cost:** a member can take 8 GiB of disk, and answers nothing while it is defragmented. An earlier release cannot read the entry of a large job. The inputs of jobs that have more than 64 lie on at most 192 nodes.
