# NL1: a reply that was lost in a cut kept its caller waiting for a minute

**Status:** fixed

**Showed:** Once B12 was fixed, `test_every_run_finds_a_lead_across_a_partial_cut[one way]` failed: one `run` was not accepted in 40 s.

**Cause:** From reading, since the logs show nothing: two nodes that dial at once have two connections. A reply on the one that is cut is lost, and only its sender finds out. Probes pass on the other.

**Fix:** A caller asks after each call every 5 s, and fails it if the peer is not serving it.

**Test:** `Rpc.ACallOutlastsInquiriesOnlyWhileItsPeerIsServingIt`, and the test above.

**Cost:** The wire format; one small message every 5 s for each slow call.
