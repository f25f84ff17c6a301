# W325: `tine tests` said that 0.05 s were left when 34 were

**Status:** fixed

**Found by:** a trial of an overloaded cluster.

**Showed:** with 150,000 tiny tests on five slots.

**Cause:** the work was divided by the tests that were shown as running, which were 1,644, since tiny ones are lent in batches. A test's processor time was also taken for the time that it holds a slot, and an unknown test for the mean of unlike ones.

**Fix:** the work is divided by the busy slots, and by the rate so far. There is a figure only if those agree within a factor of two, and every test has a time of its own or of its section's.

**Test:** `TimeLeft.IsWithinAFactorOfTwoOrAbsent`, and the others in `time_left_test.cc`.

**Cost:** there is no figure while a test that has never run is unfinished, nor for a run that waited long for its slots.
