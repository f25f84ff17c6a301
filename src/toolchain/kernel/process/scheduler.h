// One thread runs at a time, in order of creation, until it waits, yields, runs `pause` or has spent its slice of
// ticks.
#pragma once

#include "toolchain/kernel/process/process.h"

namespace tine::kernel {

// The lengths of the slices are drawn from it.
void SeedScheduler(std::uint64_t seed);

// Makes `this_thread` the one that is to run now, which may move the clock on. Fails the test at a deadlock.
void Schedule();
void EndTurn();

// Whether nothing could take the turn from the running thread: no other can run or has a deadline, and no timer is set.
bool IsAlone();

// What is left of the running thread's slice. It is not zero after Schedule.
std::uint64_t TicksLeftInSlice();
// How many more must be counted even if it is alone. See stopwatch.h.
std::uint64_t TicksToCount();
// These move the clock on.
void SpendTicks(std::uint64_t ticks);
void SpendOnCall();
void SpendOnProgram();
void SpendOnBytes(std::uint64_t count);
// Before the running thread runs with no count of its ticks.
void SpendOnUncountedWork();

}  // namespace tine::kernel
