// For threads that a running node starts. A host may be out of threads for a moment, as at a control group's limit.
// Then these wait, where the standard library would throw and so end the node.
#pragma once

#include <future>
#include <memory>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

#include "base/out_of_threads.h"

namespace tine {

// False if the host is out of threads just now, as it may be at a control group's limit.
bool TryToStart(auto start_thread) {
  try {
    start_thread();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

// Whether the host would allow that many more threads or processes. There are too many kinds of limit to ask, so it
// tries.
inline bool HasSpareThreads(std::size_t count) {
  std::mutex gate;
  std::vector<std::jthread> threads;
  const std::lock_guard closed(gate);
  return TryToStart([&] {
    while (threads.size() < count) threads.emplace_back([&] { const std::lock_guard passing(gate); });
  });
}

// Calls `start` until it has not thrown for lack of a thread.
auto WhenThreadsAllow(const auto& start) {
  const auto since = std::chrono::steady_clock::now();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    try {
      return start();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) throw;
    }
    GiveUpOnThreadsIfDue(since);
  }
}

// Like the constructor of std::jthread.
std::jthread StartThread(const auto& body) {
  return WhenThreadsAllow([&] { return std::jthread(body); });
}

// Like std::async, always on a new thread.
auto StartAsync(auto work) {
  const auto shared = std::make_shared<decltype(work)>(std::move(work));  // A failed start must not use it up.
  return WhenThreadsAllow([&] { return std::async(std::launch::async, [shared] { return (*shared)(); }); });
}

}  // namespace tine
