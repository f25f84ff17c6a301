// Whether a test's seed can have changed what it did, though nothing in its list names that seed.
#pragma once

namespace tine::kernel {

// The running process has asked for entropy, or the end of a slice has switched between two of its threads.
void NoteChance();
// It has become another program, so its parent is one that drives others.
void NoteDriver();

// What a driver or an interpreter met does not count. They draw for their hash tables and temporary names, and nothing
// tells that from a draw for the stimulus.
bool HasMetChance();

}  // namespace tine::kernel
