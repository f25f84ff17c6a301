# NPG1: jobs of one large program that started together were aborted for memory

**Status:** fixed

**Found by:** A test of load, with 32 small jobs of one program of 290 MB on four nodes of 4 GB

**Showed:** About half were aborted, with no fault. Alone, each takes under 1 GB.

**Cause:** A node shared a program only once it had been loaded, so runs that began together each read and scanned their own. And when memory ran short it emptied its list of programs, even of those in use, so the next run loaded yet another copy.

**Fix:** `ProgramCache`. One run loads, and the others wait, unless its source stalls for 10 s. A program is found for as long as any run uses it. All 32 are now `ok`, and the peak is 707 MiB, against 670 for one job.

**Test:** `ProgramCache.*`.

**See also:** [loading-programs.md](../loading-programs.md), for restarts and for many different programs.
