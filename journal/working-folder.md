# The working folder, and calls on files that do not pretend

**The problem.** `$readmemh("program.hex", rom)` looked in `/out`, missed the input of that name, and the run was `ok` with an empty memory.
Going through the other calls on files found that `chmod` was accepted and ignored, that `access(X_OK)` always succeeded, that `file/` opened a file, and that links,
times and renaming a folder were missing. Nothing here was timed.

| Option | Against |
|---|---|
| Start in `/in` | Logs and waveforms with relative names would be refused |
| Copy the inputs to `/out` at the start | Every input would be an output |
| Look in `/in` only for a relative path | `realpath` and `std::filesystem::absolute` turn it into `/out/NAME` |
| Look in `/in` only when opening | `stat`, `glob` and a listing would miss it, as silently |
| **Inputs show under `/out` for every call, until a task covers or removes the name** | Chosen. A program that lists `/out` now finds its inputs there |

Programs that had copied `/in/NAME` to `/out/NAME` with `std::filesystem::copy_file` would have been told that it exists, so that function takes the name away first.
What shows where is one table (`linux/working_folder.h`), so that a task can be given a folder and inputs of its own.

**Modes, times and symbolic links** live in the runtime's memory, like empty folders. Storing them in the node would change the formats of results and records,
and a link among the outputs would have to be made safe on the user's disk. So a child inherits them and no join brings them.
Writing does not give a file a time unless the program has set one: reading the clock is a logged call, and every `fopen` calls `fstat`.
Hard links need two names for one stored file, so `link` answers as on a file system that has none, with a warning.

Telling a folder from nothing used to list every file of the task. It is now one look-up in the node's sorted tables.

`tests/calls/files_like_linux.cc` prints 220 answers, which must equal those of a plain build.
