# Starting a program directly

**The problem.** `./prog` was a segmentation fault. That broke `./configure`, CMake's `try_run` and every makefile that runs its own bench.

| Choice | Options | Why |
|---|---|---|
| How it runs | Natively, with the runtime passing calls to the kernel; or **as a job** | Native would be a second set of rules, and could not be replayed |
| Finding `tine` | The `PATH` alone; or **the linker's own `tine`, and then the `PATH`** | A makefile that names the compiler by its path need not have it on the `PATH`. The cost is that the program file now depends on where Tine is installed |
| Its files | Store the whole folder as inputs; or **log each look and read** | The folder may be a home, or hold gigabytes of objects. The reads go as those of `--live` files do, so the log, the cluster and replay needed nothing new |
| Names that it removes | Ignore that; or **remove them at the end** | A rename would otherwise leave both names. To the program a link to a folder is that folder, so `remove_all` of the link would empty the target: nothing behind a link is removed |

A small C program takes 26 ms at best and 38 ms in the median of 20, as `tine run` does (28 and 35 ms); its plain build takes 0.8 ms. The host was busy.

One wrong guess: that stdout could stay fully buffered. A bench that printed and then computed showed nothing on a terminal. Whether stdout is one is now a logged value.

**CMake** had been told that it was cross-compiling, with `tine run` as its emulator. That is gone. Forcing `BUILD_SHARED_LIBS` off does not reach a library that says `SHARED`, so the toolchain file also
says that the platform has none. **Verilator's** makefile for `--lib-create` always links a `.so` after the archive, and refusing that stopped a build that never uses it. That one step
writes a placeholder; any other `-shared` is still refused.
