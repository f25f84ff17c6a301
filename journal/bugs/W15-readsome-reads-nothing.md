# W15: `readsome` found nothing in a file

**Status:** fixed

**Showed:** `readsome` and `in_avail` gave 0 for a file of 20,000 bytes.

**Cause:** `ioctl(FIONREAD)` was answered with ENOTTY.

**Fix:** It gives what is left of a regular file.

**Test:** `tests/programs/files/readsome_finds_the_rest_of_a_file.cc`, which fails at 04c87ab.

**Cost:** none.
