# NOA1: repair fell behind as runs accumulated, and an acknowledged run was lost

**Status:** fixed

**Found by:** `make promises`

**Showed:** At 17e3f3b, seed 9301, on a host at a load of 40 to 130: from fault 145 on, repair passed its 60 s 32 times, one run stayed short for minutes, and then a run was lost on all its holders.
With 4,376 runs stored first, 26 kills, pauses and emptied disks show it in two minutes. The runs that stayed short had high ids. The first run left no logs, so that its one run was starved like these is our inference.

**Cause:** Each restart puts a third of all runs in the queue, or all if the node holds their program. Once that work came faster than it was done:

- An emptied disk looked like any restart, and a damaged copy likewise, so real losses waited among the rest. Equals went by id, so the same runs were always last.
- To move one part, every holder read all its parts again, in each round of fetching and after each new choice of holders. All those readings passed through one connection to the index, a page at a time.
- A holder that was silent or killed for a moment was replaced in every run that was waiting. That made more work, which the next fault undid: 130,000 requests to holders for 5,500 repairs.

**Fix:** A steward asks a restarted node which roots it lacks, and copies that are known to be gone or damaged go first; then those of absent nodes; then whatever has waited longest.
What can wait takes one of a holder's four messages. It starts afresh if the holder that it was replacing has come back. A holder does not read again a part that it has proved in this life, unless its holders change.
The index has four connections for proofs. [More](../repair.md#restarts-drowned-the-losses).

**Test:** `RepairQueueTest.ACopyThatIsGoneOrDamagedGoesBeforeAllThatAreOnlyUnproved` and the five after it; `Recovery.ToReplaceAHolderOfOnePartReadsNoOtherPartAgain`. None tests the four connections, which change only the rate.
Seed 9301 [then held](../promise-runs.md#seed-9301-and-repair).

**Cost:** One more request to a restarted node from each steward; a thirty-second of a steward's `--memory` at most; six more descriptors. No format changes. Rot in a part that stays put is left to the scrubber, where a repair of another part used to find it.

**It was not enough:** At 9fc130e, with the host at a load of about 240, seeds 9401 and 9402 each passed the 60 s, eight times in their first 200 faults.
Each restart still had every run of that node read back and rewritten, and stewards listed all their runs every 1.5 s meanwhile. With 18,000 runs, one restart that lost nothing cost 42 processor seconds.

**Second fix:** Stewards keep [an index](../run-index.md), and ask a restarted node which copies it lacks. Only those are repaired, and no entry is written for the rest.

**Its tests:** `Restart.*` in `src/cluster/node/restart_test.cc`, and `ShardIndexTest.*`. `make bench-stored-runs` measures it.
`tests/durability/test_starved_host.py` repeats the check that failed. It takes an hour of a whole host, so it runs only when asked, and **has not been run since**. No repair meets a fixed time on a host that is starved enough.

Seeds 9401 and 9402 [were run again](../promise-runs.md#seeds-9401-and-9402-again) at full length, at a load of 60 to 280. Lost copies were made again in time, and no run was lost.
