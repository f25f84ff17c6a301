#include "base/simulation/threads.h"

#include <boost/context/protected_fixedsize_stack.hpp>

#include "base/check.h"

namespace tine::simulation {

using namespace std::chrono_literals;
namespace context = boost::context;

struct Threads::PooledStack {
  static constexpr std::size_t kBytes = 512 << 10;

  context::stack_context allocate() {  // NOLINT(readability-identifier-naming): Boost's name.
    if (spare->empty()) return context::protected_fixedsize_stack(kBytes).allocate();
    const context::stack_context stack = spare->back();
    spare->pop_back();
    return stack;
  }
  void deallocate(context::stack_context& stack) { spare->push_back(stack); }  // NOLINT(readability-identifier-naming)

  std::vector<context::stack_context>* spare;
};

Threads::Threads(World& world) : world_(world) { CHECK(std::exchange(instance_, this) == nullptr); }

Threads::Thread& Threads::Start(NodeId node, World::Action body) {
  Thread& thread = threads_.emplace_back(node, world_.life(node));
  thread.self = {std::allocator_arg, PooledStack{&spare_stacks_},
                 [this, &thread, body = std::move(body)](context::fiber&& scheduler) mutable {
                   thread.scheduler = std::move(scheduler);
                   std::exchange(body, nullptr)();
                   thread.ended = true;
                   Wake(&thread);
                   return std::move(thread.scheduler);
                 }};
  ResumeAfter(world_.dice().Below(50us), thread);
  return thread;
}

bool Threads::Await(const void* key, std::optional<Duration> limit) {
  CHECK(current_ != nullptr);
  Thread& thread = *current_;
  thread.awaited = key;
  if (key != nullptr) waiting_[key].push_back(&thread);
  if (limit) ResumeAfter(std::max(*limit, Duration()) + world_.dice().Below(50us), thread);
  thread.scheduler = std::move(thread.scheduler).resume();
  if (thread.awaited == nullptr) return true;
  const auto waiters = waiting_.find(key);
  std::erase(waiters->second, &thread);
  if (waiters->second.empty()) waiting_.erase(waiters);
  return false;
}

void Threads::Wake(const void* key, std::size_t most) {
  const auto found = waiting_.find(key);
  if (found == waiting_.end()) return;
  std::vector<Thread*>& waiters = found->second;
  for (; most > 0 && !waiters.empty(); --most) {
    std::swap(waiters[world_.dice().Below(waiters.size())], waiters.back());
    waiters.back()->awaited = nullptr;
    ResumeAfter(world_.dice().Below(50us), *waiters.back());
    waiters.pop_back();
  }
  if (waiters.empty()) waiting_.erase(found);
}

void Threads::MaybeYield() {
  // One that holds a lock goes on: it may be a library's, which all the simulated nodes share.
  if (current_ == nullptr || current_->locks_held > 0 || !world_.dice().OneIn(32)) return;
  Sleep(world_.dice().Below(world_.dice().OneIn(8) ? 5000us : 200us));
}

void Threads::ResumeAfter(Duration delay, Thread& thread) {
  if (thread.life != world_.life(thread.node)) return;
  world_.AtNode(thread.node, delay, [&thread, planned_at = thread.resumptions] {
    if (thread.resumptions != planned_at) return;
    ++thread.resumptions;
    instance_->current_ = &thread;
    thread.self = std::move(thread.self).resume();
    instance_->current_ = nullptr;
  });
}

}  // namespace tine::simulation
