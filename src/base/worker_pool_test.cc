#include "base/worker_pool.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>

#include <atomic>
#include <latch>

#include "base/testing/refused_calls.h"

namespace tine {
namespace {

std::jthread WithoutThreads(std::function<void()> action) {
  return WithCallsRefused({SYS_clone, SYS_clone3}, EAGAIN, std::move(action));
}

TEST(WorkerPool, RunsAJobThoughTheHostHasNoThreadForIt) {
  std::latch busy(1), posting(1), done(1);
  WorkerPool pool(2);
  pool.Post([&] {
    busy.count_down();
    posting.wait();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // So that the other is probably posted meanwhile.
  });
  busy.wait();
  WithoutThreads([&] {
    posting.count_down();
    EXPECT_TRUE(pool.Post([&] { done.count_down(); }));
  }).join();
  done.wait();
}

TEST(ForEachInParallel, DoesAllTheWorkThoughTheHostHasNoThreads) {
  std::atomic<std::size_t> sum = 0;
  WithoutThreads([&] { ForEachInParallel(10, 4, [&](std::size_t index) { sum += index; }); }).join();
  EXPECT_EQ(sum, 45);
}

}  // namespace
}  // namespace tine
