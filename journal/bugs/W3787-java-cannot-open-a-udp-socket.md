# W3787: Java cannot open a UDP socket in a command

**Status:** fixed

**Found by:** an independent tester of the changes to the kernel's calls.

**Showed:** `new DatagramSocket()` threw "Protocol not available" with OpenJDK 17. It worked in 0.7.0.

**Cause:** Since [W3121](W3121-sound-commands-fail.md) there is a `/proc/net/if_inet6`, so Java chooses IPv6. It then sets `IPV6_MULTICAST_HOPS`, which the kernel refused.

**Fix:** That option is kept, as are `IPV6_UNICAST_HOPS`, `IPV6_MTU_DISCOVER`, `IPV6_MULTICAST_ALL` and `IP_MULTICAST_ALL`. OpenJDK 17 then sent itself a datagram, in a run by hand.

**Test:** `test_a_udp_socket_takes_the_options_of_java` in `tests/linux_commands/test_limits_and_pipes_of_commands.py`.

**Cost:** None.
