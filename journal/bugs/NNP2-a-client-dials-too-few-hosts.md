# NNP2: a client does not find the last holder among hosts that are off

**Status:** fixed

**Showed:** In looking for siblings of [NNG4](NNG4-holders-far-down-the-ranking.md). With 15 hosts of 16 silent, `wait` often said that it could not reach the cluster, though a holder was up. That breaks P39.

**Cause:** A client dialled three hosts at once, and moved on by one after each silence. So in its 10 s it tried about eight.

**Fix:** After the first silence it dials as many as it has time for, 5 ms apart, and then goes on to the next such batch. That is over 1,000 hosts in the 10 s.

**Test:** `test_a_client_finds_the_last_holder_among_hosts_that_say_nothing` in `tests/durability/test_far_holder.py`, which fails without the fix.

**Cost:** A client whose network is down holds up to 450 sockets for 3 s.
