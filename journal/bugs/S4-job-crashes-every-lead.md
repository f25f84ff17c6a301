# S4: a job that crashed its lead was led by each node in turn

**Status:** fixed

**Showed:** Twelve leads crashed in turn, the cluster was down four times, and the run was still led.

**Cause:** Nothing counted the leads that a run had lost.

**Fix:** A node's handler for SIGSEGV, SIGABRT and the like writes down the run that the crashing thread worked for, or else all that the node was leading. When the node is
back it counts that in the run's entry, along with handovers, and the third aborts the run. A kill or a power cut blames nobody. For what leaves no word (the kernel's
killer, a stack overflow, nodes that are never restarted) a run is aborted after 100 leads.

**Test:** `tests/progress/test_crashing_leads.py::test_a_run_is_aborted_once_three_of_its_leads_have_crashed`, which fails at 04c87ab. For the bound of 100, `StuckNodes.ARunThatHasLostAHundredLeadsIsAborted` and
`ARunOutlivesNinetyLeads`, in `src/cluster/node`.

**Cost:** a run that shares its lead with the culprit three times may be aborted too, if the crash was on a thread that works for no one run. A run that loses 100 leads in any way is aborted.

**Asked later, and dismissed by reading:** since 0.3.0 only leads in which no task ended count towards the 100. A job that ends its lead without a word, and also ends tasks, is not aborted; but it gets further, so it ends.
