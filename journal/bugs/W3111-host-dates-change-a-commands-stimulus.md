# W3111: a file's date, or a test's place in its list, changes a command's stimulus

**Status:** fixed for dates and entropy; [W3590](W3590-earlier-work-changes-a-clocks-seed.md) is left

**Found by:** independent testers of admitted bugs and of public reports.

**Showed:** After one `touch`, tests that seed themselves from the clock got other stimuli, so `--failed-in` passed an unfixed bug and `why` blamed a comment. A failing seed that was put in the list read other entropy, and passed. One file dated 2300 put every clock in 2116.

**Cause:** The clock started after the images' newest file. Entropy was made from the run's seed and the test's name.

**Fix:** Both follow the test's seed alone. The clock starts in 2034, plus up to two years. Files keep their true times, and any after 2032 are brought back in order. The node still hands over the old entropy, which only the kernels of saved runs read.
[The decision](../time-of-work.md#where-the-clock-starts) says why files are not ranked.

**Test:** `test_the_clock_and_entropy_follow_the_tests_seed_and_nothing_else` and `test_files_keep_their_order_before_the_clock_and_true_times_stay` in `tests/linux_commands/test_clock.py`.

**Cost:** A seed gives another clock and other entropy than in 0.7.0. To a test, packed files are years old, and so is any certificate or licence among them.
