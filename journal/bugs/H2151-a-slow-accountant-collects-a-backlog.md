# H2151: a slow accountant collects a backlog, which outlasts the overload

**Status:** fixed

**Found by:** counting messages by kind, while 128 nodes were confined to one core for 40 s and then let go.

**Showed:** once the nodes had their cores back, they sent about 30,000 large messages in ten seconds, and no job ended in that time.

**Cause:** each busy node reported to the accountant four times a second, whether or not it was answered. The accountant answered every report in the end, each with a dozen tickets that the stale report did not know of.
Meanwhile the queue's timeouts did not stretch with strain. So leads went back to inviting 64 nodes every 3 s, and the accountant took every node for idle.

**Fix:** from the third unanswered report on, each doubles the wait for the next, up to 4 s. The queue's timeouts stretch as all others do. See [the figures](../overload.md#the-accountants-backlog).

**Test:** `JobQueue.ANodeTellsASlowAccountantLessAndLess`.

**Cost:** after a cut from a living accountant, a node may be silent for 4 s more.
