// For threads that a running node starts. A host may be out of threads for a moment, as at a control group's limit.
// Then these wait, where the standard library would throw and so end the node.
#pragma once

#include <future>
#include <memory>
#include <system_error>
#include <thread>

namespace tine {

// Calls `start` until it has not thrown for lack of a thread.
auto WhenThreadsAllow(const auto& start) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    try {
      return start();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::resource_unavailable_try_again) throw;
    }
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
