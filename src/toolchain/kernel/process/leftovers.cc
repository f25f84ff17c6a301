#include "toolchain/kernel/process/leftovers.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/pipe.h"
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {
namespace {

// Both are on the test's clock. The first ends a process that was left running, and that never waits.
constexpr Nanoseconds kGrace = kSecond;
constexpr Nanoseconds kMostTimeForCheckers = 3600 * kSecond;

void EndGrace(std::uint64_t /*count*/);

struct EndOfTest {
  int wait_status;
  std::string cause;
  Nanoseconds began = Now();
  Timer grace{EndGrace};
};
constinit EndOfTest* end_of_test = nullptr;

const File* FileAt(Process& process, int number) {
  const Result<Descriptors::Slot*> slot = process.descriptors.Find(number);
  return slot ? (*slot)->file.get() : nullptr;
}

// It reads a pipe that nobody can write to any more, as the checker of `./simulate | tee >(./check)` does. So it is
// finishing its work, where a server or a watchdog would go on for ever. Those may merely have inherited one.
bool IsChecker(Process& process) {
  for (int number = 0; number < process.descriptors.end(); ++number) {
    const File* const file = FileAt(process, number);
    if (file == nullptr || file->kind() != File::Kind::kPipe) continue;
    if ((file->Events() & POLLHUP) != 0 && IsInputOf(*file, process.id)) return true;
  }
  return false;
}

// It is in the midst of some work, and what it would print is the test's text.
bool IsCutOff(Process& process) {
  const auto is_text = [&](int number) {
    const File* const file = FileAt(process, number);
    return file != nullptr && S_ISFIFO(file->inode()->mode);
  };
  const auto is_working = [](const Thread* thread) { return !thread->call.is_repeated; };
  return !process.is_stopped && std::ranges::any_of(process.threads, is_working) && (is_text(1) || is_text(2));
}

Process* FindLeft(bool (*is_such)(Process&)) {
  for (const auto& [id, process] : AllProcesses()) {
    if (!process->has_ended() && is_such(*process)) return process.get();
  }
  return nullptr;
}

// Called each second, for as long as a checker holds the test.
void EndGrace(std::uint64_t /*count*/) {
  const Process* left = FindLeft(IsChecker);
  if (left != nullptr && Now() - end_of_test->began < kMostTimeForCheckers) return;
  if (left == nullptr) left = FindLeft(IsCutOff);
  if (left != nullptr && end_of_test->wait_status == 0) {
    FailTest(Text(left->name,
                  " was still at work after the command had ended, so its last words are unknown; `wait` for it, or "
                  "`kill` it"));
  }
  EndTestIfFirstProcessHas();
}

}  // namespace

void BeginEndOfTest(int wait_status, std::string_view cause) {
  end_of_test = new EndOfTest{.wait_status = wait_status, .cause = std::string(cause)};
  end_of_test->grace.Set({kGrace, kGrace});
}

void EndTestIfFirstProcessHas() {
  if (end_of_test != nullptr) EndWithStatus(end_of_test->wait_status, end_of_test->cause);
}

void EndTestIfNothingIsOwed(bool can_wake) {
  if (end_of_test == nullptr || (can_wake && FindLeft(IsChecker) != nullptr)) return;
  EndTestIfFirstProcessHas();
}

}  // namespace tine::kernel
