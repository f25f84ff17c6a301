# B179: jobs in flight are aborted after a restore of etcd or `recover`

**Status:** dismissed

**Found by:** a reader of the journal's admitted holes (A9)

**Showed:** P70 and P71 say so. [W210](W210-restored-members-go-unnoticed.md) staged what a job that goes on instead gives: a second answer.

**Cause:** etcd may have forgotten the job's input log, or its result.

**Fix:** none. The other ways for etcd to go back are in [W212](W212-unstaged-ways-for-etcd-to-go-back.md).

**Test:** `tests/one_answer/test_restored_members.py`.

**Cost:** none.
