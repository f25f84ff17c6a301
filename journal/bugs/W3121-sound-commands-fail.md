# W3121: sound commands fail on old and new C libraries, under QEMU, and in waits

**Status:** open

**Known issue:** A command has no netlink, so `getifaddrs`, `if_nameindex`, `ip` and Node's `os.networkInterfaces()` fail.

**Breaks:** P140

**Found by:** independent testers of other projects' suites, of commands and of reports.

**Showed:** With glibc 2.17, `time` crashed and `readdir` failed. With 2.43, no terminal was one. Python 3.14's `Path.copy` failed. QEMU was told that each write was a read. An unlimited stack used up `ulimit -v`.
`ss` saw no port, the loopback interface could not be listed, and a worker thread missed its child's end.

**Cause:** The kernel had been tried on one C library.

**Fix:** It has the vsyscall page, `getdents`, `TCGETS2` and its kin, an answer to `FICLONE`, a fault's `REG_ERR`, `/proc/net` and the `SIOCGIF` requests. `RLIMIT_AS` counts only the stack that is in use.
`SIGCHLD` is offered first to the thread that forked. A small program on the real glibc 2.17, and Python 3.14, ran too. QEMU, glibc 2.43, and whole flows on either library were not run again.

Netlink needs more than its messages: told of loopback alone, glibc's `AI_ADDRCONFIG` would, by our reading, no longer find `localhost`.

Also left: `SIGPROF` goes to the main thread, `TIOCEXCL` and `TCP_INFO` are refused, and the first process's parent does not exist.

**Test:** The cases `other_libraries`, `names`, `long_copies`, `faults`, `limits`, `network` and `signals` in `tests/linux_commands/test_calls.py`. Its case `netlink` is expected to fail.

**Cost:** None that was seen. A call through the vsyscall page costs a fault, as any call does.
