// A list's `branch_at`: the root runs the program up to there, and each test goes on from it. This also starts the
// watch for `max_time`, with a shared boot or without. See journal/branching.md.
#pragma once

namespace tine::guest {

// Before the program's first constructor.
void BeforeSimulating();

// When a test or a boot exits with status 0. Fails it if that would hide a limit or a seed that had no effect.
void BeforePassing();

// When a task exits with another status, or aborts. Its list may excuse that, so this tells the node of such seeds.
void BeforeStopping();

}  // namespace tine::guest
