# A43: a tool that replies otherwise after a loss aborts the job

**Status:** dismissed

**Found by:** reading what the manual admits.

**Showed:** A tool is started again after a loss, and fed its input. If it then replies otherwise, the job is aborted.

**Cause:** The logged replies may already have been shown, and the new tool's later ones would not follow from them.

**Fix:** None. Rule 20 promises just this abort, and to go on would give an answer that no run without a fault gives.

**Test:** `tests/progress/test_tools_and_timers_under_faults.py` kills such a tool, its task and its lead. The job must pass and replay, or be aborted by name with no verdict for that test.

**Cost:** None.
