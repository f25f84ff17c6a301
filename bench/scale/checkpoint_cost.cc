// checkpoint_cost PROGRAM ARGUMENT...: runs the program's root, and takes a checkpoint whenever that reads the clock.
// It prints what each cost the task, with a keeper that only remembers hashes. Then it times what no checkpoint can
// avoid.

#include <cstring>
#include <unordered_set>

#include "base/small_file.h"
#include "execute/task/checkpoint.h"
#include "execute/task/runner.h"
#include "execute/task/testing/idle_host.h"
#include "runs/run/task_log.h"

namespace tine {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

class Meter final : public IdleHost, CheckpointKeeper, LogStore, World {
  TaskLog& log() override { return *log_; }
  CheckpointKeeper* checkpoint_keeper() override { return this; }

  Result<std::vector<LogEntry>> Read(const TaskId& /*task*/) override { return {}; }
  Result<> Append(const TaskId& /*task*/, const Hash& /*head*/, std::span<const LogEntry> /*entries*/) override {
    return {};
  }
  Result<LogValue> Sample(const LogRequest& /*request*/) override {
    is_due_ = true;
    return {};
  }

  bool IsDue(const Occasion& /*occasion*/) override { return is_due_; }
  bool Retain(const Hash& hash) override { return !held_.insert(hash).second; }
  Result<> Add(const Hash& /*hash*/, Blob /*blob*/) override { return {}; }
  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) override {
    TRY(checkpoint);
    is_due_ = false;
    fmt::print(" {:.1f} ms, {:.1f} MB |", Milliseconds(cost.processor).count(),
               static_cast<double>(cost.added_bytes) / 1e6);
    return {};
  }

  const std::unique_ptr<TaskLog> log_ = RecordingLog(TaskId::Root(), *this, *this);
  std::unordered_set<Hash> held_;
  bool is_due_ = false;
};

// Reading 100 MiB of marks, and reading and hashing as much memory.
void PrintRoofline() {
  constexpr std::size_t kBytes = 100 << 20;
  const Bytes contents(kBytes, 1);
  const Bytes marks(kBytes, 0xff);
  const std::clock_t start = std::clock();
  CHECK(std::memchr(marks.data(), HashBytes({}).bytes[0], kBytes) == nullptr);
  for (std::size_t at = 0; at < kBytes; at += kBlockBytes) HashBytes(ByteView(contents).subspan(at, kBlockBytes));
  fmt::print(" {:.1f} ms |", 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
}

Result<> Measure(std::span<char*> arguments) {
  Cache cache(16ULL << 30, std::filesystem::temp_directory_path());
  const std::unique_ptr<RunCache> blobs = TRY(cache.OpenRun());
  const RunContext context{.job = {.arguments = {arguments.begin() + 1, arguments.end()}},
                           .program = TRY(Program::Load(ToBytes(AsBytes(TRY(ReadSmallFile(arguments[0])))))),
                           .cache = *blobs,
                           .window_bytes = 1 << 30};
  Meter meter;
  TRY(TRY(Runner::Create(context))->Run({}, meter, {}));
  return {};
}

}  // namespace
}  // namespace tine

int main(int count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  if (count == 1) {
    tine::PrintRoofline();
    return 0;
  }
  const tine::Result<> measured = tine::Measure(std::span(arguments, count).subspan(1));
  if (!measured) fmt::print(stderr, "{}\n", measured.error().message);
  return measured ? 0 : 1;
}
