# NNV2: a node may hang up on a new client, which then gives up

**Status:** fixed

**Showed:** In [the outside check](../outside-checks.md), seed 9040, at 3f24ead. Thirty clients could reach only one holder. One got "the connection was closed" after 57 ms, and exited with 4. That breaks P39. The run was there when it was asked for again.

**Cause:** Two. `Lobby::Enter` took any wake-up for speech or a hang-up, so `EndSilence` closed a connection that had nothing to read yet. Asio may wake a new waiter for an event of one that has just gone. And a command that has never been connected dialled each node only once.

**Fix:** The lobby waits again if there is nothing to read. A command that is hung up on goes round the nodes once more.

**Test:** `tests/durability/test_one_dropped_connection.py` has one for each. Both fail at e3333e2. The one of the node passes at 04c87ab.

**Cost:** Such a command dials each node twice before it gives up.
