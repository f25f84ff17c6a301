# H3520: once the clients are upgraded, lists of commands are refused until `finish-upgrade`

**Status:** open

**Known issue:** Between the upgrade of a client and `tine cluster finish-upgrade`, its lists with commands or steps are refused; submit those with the earlier release's `tine`.

**Breaks:** P80.

**Found by:** an independent tester of upgrades.

**Showed:** On a cluster at level 10, a list of commands from a client of 0.8.0 was accepted, and then refused with advice to build it again, though its user had built nothing. Steps ran, under older rules than their kernel's.

**Cause:** Such a list brings the client's own kernel, which needs the client's rules. The client asked only for the level that first had commands.

**Tried:** It is now refused before it is submitted, with advice that works, and the steps of an upgrade say so. To run it, a client would have to keep the earlier release's kernel too.

**Test:** `test_an_upgraded_client_can_run_commands_before_the_upgrade_is_finished` in `tests/linux_commands/test_commands_on_a_cluster.py`. `test_a_cluster_takes_commands_only_once_its_upgrade_is_finished` shows the refusal.
