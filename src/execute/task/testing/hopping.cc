// Makes `tine` into `tine-hopping`, for tests. Its tasks take checkpoints at random stops. After some of those the
// attempt gives way, and the next goes on in another process, from a file in the folder $TINE_HOPS. The file `log`
// there gets a line for each checkpoint and each resumption.
//
// The linker puts the two functions at the end in front of ProgramRunner::Run and Attempt::Run.

#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "base/error_code.h"
#include "execute/task/attempt.h"
#include "execute/task/testing/memory_keeper.h"

namespace tine {
namespace {

using Clock = std::chrono::steady_clock;

std::filesystem::path Folder() {
  const char* folder = std::getenv("TINE_HOPS");  // NOLINT(concurrency-mt-unsafe)
  CHECK(folder != nullptr);
  return folder;
}

void Log(const std::string& line) { std::ofstream(Folder() / "log", std::ios::app) << line + "\n"; }

bool HasChance(double chance) {
  static thread_local std::mt19937_64 random{std::random_device()()};
  return std::bernoulli_distribution(chance)(random);
}

class Hopper final : public MemoryKeeper {
 public:
  explicit Hopper(const TaskSpec& task)
      : task_(task), path_(Folder() / HashValues("task", RunOfThisThread(), task.fork, task.index).Hex()) {}

  // False if it has left none that this attempt can use.
  bool Load() {
    std::ifstream file(path_, std::ios::binary | std::ios::ate);
    if (!file) return false;
    std::string bytes(static_cast<std::size_t>(file.tellg()), '\0');
    file.seekg(0).read(bytes.data(), std::ssize(bytes));
    Decoder decoder(AsBytes(bytes));
    pid_t node = 0;
    CHECK(decoder.Get(node) && decoder.Get(taken_) && decoder.Get(last));
    if (last.head.heap_grants > task_.heap_grants.size()) return false;
    Log(fmt::format("resumed {} {}", task_.id().ToString(), node == getpid() ? "here" : "elsewhere"));
    return true;
  }
  void Forget() const { std::filesystem::remove(path_); }

  // More and more seldom, so that late moments and late tasks get their share, and large ones end.
  bool IsDue(const Occasion& occasion) override {
    static const Clock::time_point kStart = Clock::now();
    if (Clock::duration(paused_in_all_) > std::chrono::seconds(1) + (Clock::now() - kStart) / 10) return false;
    return HasChance(occasion.is_last ? 0.5 : 16.0 / (24 + taken_) * 300 / (300 + taken_in_all_));
  }

  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) override {
    TRY(MemoryKeeper::Finish(checkpoint, cost));
    ++taken_;
    ++taken_in_all_;
    paused_in_all_ += cost.pause.count();
    if (!checkpoint) return {};
    Log(fmt::format("taken {} {}", task_.id().ToString(), cost.added_bytes));
    if (taken_in_all_ > 1 && !HasChance(0.3)) return {};  // So every run has a move, however slow its host.
    const std::filesystem::path partial = Folder() / std::to_string(gettid());
    std::ofstream(partial, std::ios::binary) << AsText(Encode(getpid(), taken_, last));
    std::filesystem::rename(partial, path_);
    return Fail(ErrorKind::kUnavailable, ErrorCode::kGaveWay, "it hops");
  }

 private:
  static inline std::atomic<std::uint32_t> taken_in_all_ = 0;
  static inline std::atomic<Clock::rep> paused_in_all_ = 0;

  const TaskSpec& task_;
  const std::filesystem::path path_;
  std::uint32_t taken_ = 0;
};

thread_local Hopper* next_hopper = nullptr;

}  // namespace

Result<TaskResult> RealRun(Runner* runner, const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                           const Resumption* from) asm("__real_" RUNNER_RUN);
Result<TaskResult> HoppingRun(Runner* runner, const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                              const Resumption* from) asm("__wrap_" RUNNER_RUN);
Result<TaskResult> RealRun(Attempt* attempt, CheckpointKeeper* keeper,
                           const Resumption* from) asm("__real_" ATTEMPT_RUN);
Result<TaskResult> HoppingRun(Attempt* attempt, CheckpointKeeper* keeper,
                              const Resumption* from) asm("__wrap_" ATTEMPT_RUN);

Result<TaskResult> HoppingRun(Runner* runner, const TaskSpec& task, TaskHost& host, const std::stop_token& stop,
                              const Resumption* /*from*/) {
  Hopper hopper(task);
  const bool resumes = hopper.Load();
  const Resumption from{hopper.last.head, hopper.last};
  next_hopper = &hopper;
  Result<TaskResult> result = RealRun(runner, task, host, stop, resumes ? &from : nullptr);
  next_hopper = nullptr;
  if (result && result->outcome != Outcome::kNeedsHeap) hopper.Forget();
  if (result || result.error().code != ErrorCode::kBadCheckpoint) return result;
  return Fail(ErrorKind::kAbort, "task {} could not hop: {}", task.id().ToString(), result.error().message);
}

Result<TaskResult> HoppingRun(Attempt* attempt, CheckpointKeeper* /*keeper*/, const Resumption* from) {
  return RealRun(attempt, next_hopper, from);
}

}  // namespace tine
