# W2: the scan overwrote constants among the code

**Status:** fixed

**Showed:** with Debian's libcrypto.a, SHA and AES were wrong and the job was `ok`. `-fsanitize=undefined` failed correct calls.

**Cause:** the scan took every byte of the code segment for an instruction.

**Fix:** it follows the flow of control, and weighs the evidence for what that does not reach ([code-and-data.md](../code-and-data.md)). A program in which bytes that may be either would have to be patched is refused, with the address and the remedy.

**Test:** `tests/toolchain/test_code_and_data.py`: `test_debians_libcrypto_gives_right_answers`, `test_tables_among_the_code_keep_their_bytes` and `test_the_sanitizer_passes_correct_calls_through_pointers`, which fail at 04c87ab.

**Cost:** the rules' version rose. The scan decodes each instruction twice: about 60 ms for each MiB of code on a busy host, once for each program and node.
