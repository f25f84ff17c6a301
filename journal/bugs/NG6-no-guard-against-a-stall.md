# NG6: nothing ended a run that stood still

**Status:** fixed

**Showed:** H1 to H5 each left a job "running" for good, with nothing logged. From reading, so could a dozen remakes that nobody wants and that wait for an abandoned parent.

**Cause:** Each wait trusted another to end.

**Fix:** If for 90 s no task of a run has executed, or waited for only a slot or its client, and no blob has arrived, its lead logs that and has every attempt on every node stopped and lent again. The fourth time in an epoch the run is aborted, and says what it waited for. The simulator's random faults require that this never happens. Unwanted remakes have no other cure; we could not make them pile up.

**Test:** `src/compute/schedule/scheduler_test.cc`: `StartsARunThatStandsStillAgainAndInTheEndSaysWhatItWaitedFor`, and the two after it.

**Cost:** Two more fields in reports and pulses. A run that stands still four times under one lead is aborted, where it would have waited.
