// Children under Tine. With -DPLAIN they are calls, made in order, which is the oracle for what they write.
#pragma once

#include <cstddef>
#include <cstdio>
#include <cstdlib>

#ifdef PLAIN

struct Abort {};
[[noreturn]] inline void AbortTask() { throw Abort(); }

// Runs `meanwhile` between the fork and the join.
void Children(std::size_t count, bool /*keeps_all*/, auto child, auto meanwhile) {
  for (std::size_t i = 0; i < count; ++i) {
    try {
      child(i);
    } catch (const Abort&) {
      continue;
    }
  }
  meanwhile();
}

#else

#include <tine/tine.h>

[[noreturn]] inline void AbortTask() { std::abort(); }

// Runs `meanwhile` between the fork and the join. A child that Tine refuses takes its parent with it.
void Children(std::size_t count, bool keeps_all, auto child, auto meanwhile) {
  auto group = tine::fork_each(count, child, {.keep = keeps_all ? tine::everything() : tine::only()});
  meanwhile();
  for (const tine::TaskFailed& failure : group.join_all()) {
    if (std::string_view(failure.what()).find("abort") == std::string_view::npos) throw failure;
  }
}

#endif
