# NNV2: a node may hang up on a new client, which then gives up

**Status:** open, not tried

**Showed:** In [the outside check](../outside-checks.md), seed 9040, at 3f24ead. Thirty clients could reach only one holder. One got "the connection was closed" after 57 ms, and exited with 4. That breaks P39. The run was there when it was asked for again.

**Cause:** Two, of which the first is from reading, and fits the test. `Lobby::Enter` takes any wake-up for speech or a hang-up, so `EndSilence` closes a connection that has nothing to read yet. Asio may wake a new waiter for an event of one that has just gone. And a command that has never been connected dials each node only once.

**Fix:** none yet. The lobby should wait again if `recv` gives EAGAIN.

**Test:** `tests/test_one_dropped_connection.py` has one for each, both expected to fail. Both fail at e3333e2. The one of the node passes at 04c87ab.

**Cost:** none.

**Known issue:** While many connections come and go, a node may hang up on a new one. If no other node can be reached, the command exits with 4, "cannot reach the cluster". Nothing is lost. Repeat the command.
