#include "compute/engine/stopped_tests.h"

#include <ranges>
#include <thread>

#include "execute/task/test_list.h"

namespace tine::engine {
namespace {

using Clock = std::chrono::steady_clock;

// After that, a command that was ended for its look has started again.
constexpr std::chrono::seconds kLately{15};
constexpr std::size_t kMostLastWords = 32;
constexpr std::chrono::seconds kPatienceWithLastWords{1};
constexpr std::size_t kMostJustEnded = 1024;

}  // namespace

bool StoppedTests::HasLately(std::uint32_t test) const {
  const MutexLock lock(mutex_);
  return tests_.contains(test) && !tests_.at(test).is_last_words && Clock::now() - tests_.at(test).parted < kLately;
}

std::uint64_t StoppedTests::size_bytes() const {
  std::uint64_t size_bytes = 0;
  const MutexLock lock(mutex_);
  for (const auto& [number, test] : tests_) {
    for (const auto& [name, part] : test.parting.files) size_bytes += part.bytes.size();
  }
  return size_bytes;
}

void StoppedTests::Add(std::uint32_t test, ViewOfTest parting, std::weak_ptr<TestWindow> window) {
  const auto size_of = [](const ViewOfTest& view) {
    std::uint64_t size_bytes = 0;
    for (const auto& [name, part] : view.files) size_bytes += part.file_bytes;
    return size_bytes;
  };
  const MutexLock lock(mutex_);
  // An attempt that has started again may be behind.
  if (tests_.contains(test) && !tests_.at(test).is_last_words && size_of(tests_.at(test).parting) >= size_of(parting))
    return;
  tests_[test] = {.parting = std::move(parting), .window = std::move(window), .parted = Clock::now()};
}

void StoppedTests::AddLastWords(std::uint32_t test, ViewOfTest view) {
  view.is_partial = false;
  const MutexLock lock(mutex_);
  if (tests_.contains(test) && !tests_.at(test).is_last_words) return;
  tests_[test] = {.parting = std::move(view), .parted = Clock::now(), .is_last_words = true};
  const auto is_last_words = [](const auto& one) { return one.second.is_last_words; };
  if (std::cmp_less_equal(std::ranges::count_if(tests_, is_last_words), kMostLastWords)) return;
  tests_.erase(std::ranges::min_element(
      tests_, {}, [](const auto& one) { return std::pair(!one.second.is_last_words, one.second.parted); }));
}

ViewsOfTests StoppedTests::Parting() const {
  for (const auto give_up = Clock::now() + kPatienceWithLastWords;
       expected_.use_count() > 1 && Clock::now() < give_up;) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  ViewsOfTests views;
  const MutexLock lock(mutex_);
  for (const auto& [number, test] : tests_) {
    ViewOfTest& view = views[number] = test.parting;
    if (Clock::now() - test.parted < kLately || !test.is_last_words) continue;
    // A later attempt may have shown other bytes of a file, which would then seem to have been written again.
    std::erase_if(view.files, [](const auto& file) { return file.first != kStdoutLog && file.first != kStderrLog; });
  }
  return views;
}

void StoppedTests::NoteEnded(std::uint32_t test) {
  const MutexLock lock(mutex_);
  ended_.emplace_back(test, Clock::now());
  if (ended_.size() > kMostJustEnded) ended_.pop_front();
}

void StoppedTests::AddJustEnded(std::optional<std::uint32_t> only, ViewsOfTests& views) const {
  const MutexLock lock(mutex_);
  for (const auto& [test, ended] : ended_) {
    if (only.value_or(test) == test && Clock::now() - ended < kLately) views.try_emplace(test);
  }
}

ViewsOfTests StoppedTests::Whole(std::uint64_t epoch, const Save& save) {
  ViewsOfTests views;
  const MutexLock lock(mutex_);
  for (auto& [number, test] : tests_) {
    if (!test.parting.is_partial) continue;
    if (const std::shared_ptr<TestWindow> window = test.window.lock(); window && !test.whole) {
      if (!test.question) test.question = window->Ask({.kind = TestLook::Kind::kWhole});
      if (window->IsOpen(test.question)) {
        views[number].is_partial = true;
        continue;
      }
      test.whole = window->Await(test.question, Clock::now()).value_or(ViewOfTest());
    }
    if (!test.whole || test.whole->whole.empty()) continue;
    views[number] = *test.whole;
    const auto files = test.whole->whole | std::views::values;
    if (std::exchange(test.saved_in, epoch) != epoch) save(number, {files.begin(), files.end()});
  }
  return views;
}

}  // namespace tine::engine
