# B3610: a late message made a lead take up a run that had ended

**Status:** fixed

**Found by:** a trial on 400 nodes, as X62, and traced by an independent tester of cuts.

**Showed:** 42 of 1,254 runs were logged as ending twice. No client saw two answers.

**Cause:** A `TellLead` that was sent before the end came after it, when `Leads` had forgotten the run. `Lead::Claim` took a write that changed nothing for a success.

**Fix:** `Leads` ignores older news of a run for 10 s after its end. After that, a claim that finds the run settled ends the lead, which meanwhile shows nothing of it.

**Test:** `Shown.ALateMessageDoesNotReviveARunThatHasEnded`.

**Cost:** None.
