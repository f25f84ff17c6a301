# NOH10: `tine-c++` could not link from a very long response file, nor a program that uses `etext` or `edata`

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** "Argument list too long" with 25,000 paths in `@FILE`; and "undefined symbol: etext". Plain clang links both.

**Cause:** Response files were expanded into the command lines of clang and lld. The linker script provided only `end`.

**Fix:** A command line that is too long goes through a response file again. The script provides `etext` and `edata`. With those `-pg` links, but its counters make every two tasks conflict, so it is refused by name. So are `--coverage` and `-fprofile-arcs`, whose counters did the same.

**Test:** `tests/toolchain/test_compiler.py::test_a_response_file_may_be_longer_than_a_command_line` and `test_the_linkers_usual_symbols_exist`; `ClangCommand.RefusesWhatWouldMakeAllTasksConflict`.

**Cost:** `--coverage` is refused even for a program whose tasks would not have conflicted.
