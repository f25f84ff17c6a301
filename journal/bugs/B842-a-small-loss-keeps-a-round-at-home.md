# B842: a loss of a hundredth in one round keeps all of the next on one node

**Status:** fixed

**Found by:** tracing the worst of twelve simulated nights.

**Showed:** The night ended 50 s late, on two slots of 32.

**Cause:** A round of 366 s, which had mostly waited for other jobs, seemed to have lost 3.5 s by lending. Any loss over 50 ms kept the next round at home, however long that was. See also [NRB1](NRB1-a-round-is-kept-on-one-node.md).

**Fix:** The loss must also pass a tenth of the round's time. Smaller ones still add up from round to round.

**Test:** `Placement.ALongRoundThatLostALittleDoesNotKeepTheNextAtHome`.
