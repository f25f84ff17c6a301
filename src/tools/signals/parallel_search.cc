#include "tools/signals/parallel_search.h"

#include <atomic>

#include "base/threads.h"

namespace tine {

Result<> SearchInOrder(std::size_t count, std::size_t threads,
                       const std::function<Result<>(std::size_t, const std::stop_token&)>& work,
                       const std::function<Result<bool>(std::size_t)>& is_enough) {
  std::vector<std::promise<Result<>>> promises(count);
  std::vector<std::future<Result<>>> outcomes;
  for (auto& promise : promises) outcomes.push_back(promise.get_future());
  std::atomic<std::size_t> next = 0;
  std::stop_source stop;
  std::vector<std::jthread> workers;
  while (workers.size() < std::clamp<std::size_t>(threads, 1, std::max<std::size_t>(count, 1))) {
    workers.push_back(StartThread([&] {
      for (std::size_t i = next++; i < count && !stop.stop_requested(); i = next++)
        promises[i].set_value(work(i, stop.get_token()));
    }));
  }
  Result<bool> is_over = false;
  for (std::size_t i = 0; i < count && is_over && !*is_over; ++i) {
    const Result<> outcome = outcomes[i].get();
    is_over = outcome ? is_enough(i) : std::unexpected(outcome.error());
  }
  stop.request_stop();
  TRY(is_over);
  return {};
}

}  // namespace tine
