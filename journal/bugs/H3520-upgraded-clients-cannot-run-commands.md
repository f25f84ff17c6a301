# H3520: once the clients are upgraded, lists of commands are refused until `finish-upgrade`

**Status:** fixed

**Found by:** an independent tester of upgrades.

**Showed:** On a cluster at level 10, a list of commands from a client of 0.8.0 was accepted, and then refused with advice to build it again, though its user had built nothing. Steps ran, under older rules than their kernel's.

**Cause:** Such a list brings the client's own kernel, which needs the client's rules. The client asked only for the level that first had commands.

**Fix:** The kernel does only what its node asks for, so it also serves rules 15 and a node of 0.7.0. What needed level 11 was the empty bench that forks the commands. The build now also gives that the number 15, and a client uses that one below level 11.
Such a run is judged by rules 15, as one from the earlier client is. Steps around a bench that the new compiler has built still need level 11, as that bench does.

**Test:** `test_an_upgraded_client_can_run_commands_before_the_upgrade_is_finished` in `tests/linux_commands/test_commands_on_a_cluster.py`, and `tests/upgrades/test_commands_beside_the_last_release.py`, which has nodes of 0.7.0.

**Cost:** One more small file in the package.
