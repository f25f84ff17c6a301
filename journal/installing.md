# Installing, services and batch jobs

These choices were made by argument, and then tried on Debian 12. No speeds were measured.

**The package.** CPack builds the .deb from the same rules as `make install`, so there is one list of files, and
`dpkg-shlibdeps` finds the libraries. A `debian/` folder would be needed to enter Debian itself, but would build everything
again. One trap: the driver passed `-isystem PREFIX/include`, which is harmless for every prefix but `/usr`, where it puts the
C headers before the C++ ones. The package starts no node and restarts none, since the order of an upgrade matters.

**`tine-cc`.** CMake enables C unless told not to, and a C file built by the host's compiler would link without marks or
ticks, and say nothing. `-x c` in the C flags would also reach the link. So the driver has a second name.

**The unit** is a template, so that a node's folder is copied as it is, and a host can hold several. Two lines matter more than
they seem to. `OOMPolicy=continue`: sandboxes volunteer for the OOM killer, and by default systemd would then stop the node.
`SystemCallErrorNumber=EPERM`: filters stack, and the sternest verdict wins, so one that kills would overrule the sandbox's trap,
and a program would end differently under systemd. Under real systemd, in `systemd-nspawn`, three such nodes gave the same answers
as `tine run` alone for all 258 cases of the contract's programs that use no log. Debian's own etcd was running on 2379 and 2380
throughout. `make test` only has `systemd-analyze` verify the unit.

**Slurm** is a shell script, since it only calls other commands and each site will want to change it. The question was what
becomes of the runs when the allocation ends.

| Option | Why not |
|---|---|
| Local disks, wiped at the end | Loses acknowledged results |
| Export each run at the end | A time limit or `scancel` kills the nodes first |
| Resume the same cluster | The next allocation has other hosts, and certificates and etcd's members name them |
| **Keep the nodes' data, and make a new cluster around it** | Chosen. Nodes already put their finished runs back into an empty etcd |

What etcd alone knew is lost: unfinished jobs, weights, and that a run was removed a moment before. At first the command started as soon as the nodes
were ready, and a `tine ls` then showed none of 60 runs, and all of them half a second later. The script now waits for the list to settle.

**`tine doctor`** runs a real job, since a list of kernel features goes stale, and a container's filter or a `ulimit` breaks
the sandbox as surely as an old kernel. A failed job gave one remedy for every cause, though, so it also tries each call that farms' hosts lack. The processor
cannot be checked in that way, as `tine` is itself built for x86-64-v3: one file is not, and it runs before any other code. Timing
`fsync` can expose a disk that lies, but cannot prove one honest. Writing the memory check showed that a node's default budget, half the
host's memory, ignored its control group; it no longer does.
