# NNU1: a test of forged symbols passed or failed by the path of the build

**Status:** fixed

**Showed:** `Program.SurvivesForgedSymbolsAndDebugInformation` failed in CI at e3333e2, and passed in every other checkout that was tried.

**Cause:** The test overwrites random bytes of a file's symbols and debug information, and demanded that the file load. Since [W2](W2-scan-overwrites-constants.md), symbols tell the scan which bytes are code.
A false one can leave it in doubt, and then it must refuse the program: `tests/toolchain/test_code_and_data.py` demands that, and a forged symbol looks like any other. That happens in about 3 rounds of 1,000.
The seed is fixed, but the path of the build is in the file, and decides where the bytes fall. So the test's 300 rounds failed for two streams of random numbers in three.

**Fix:** The test was wrong. It keeps its seed, its rounds and its forgeries. If one is refused, that must be the scan's clear refusal, and the same forgery must load once the symbols' types, addresses and sizes are true again. Every round still has its code described, and fewer than 15 may be refused. The file no longer holds the path, so it is the same in every checkout, for the fuzzer of programs too.

**Test:** That test. It passed for 60 lengths of path, and for 150,000 rounds. The old one failed in 33 of 50 repeats.

**Cost:** none.
