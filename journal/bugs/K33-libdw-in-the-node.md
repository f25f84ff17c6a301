# K33: libdw parsed a user's file inside the node

**Status:** fixed

**Showed:** see S3.

**Cause:** see S3.

**Fix:** a node reads a program's tables with Tine's own code alone, which the fuzzer instruments, in time and memory that are linear in the file. What else sees those bytes is Zydis, an instruction at a time and without allocating, and the demangler, within its bounds. `peek`, `blame` and `debug` still give the file to libdw or gdb, in the process of the user who asks.

**Test:** that of S3, and `Program.SurvivesForgedSymbolsAndDebugInformation`.

**Cost:** none.
