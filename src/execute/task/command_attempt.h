#pragma once

#include "execute/command/command.h"
#include "execute/task/command_checkpoints.h"
#include "execute/task/command_files.h"
#include "execute/task/files_image.h"
#include "execute/task/shared_images.h"
#include "execute/task/test_part.h"

namespace tine {

// One execution of a test that is a command. Its text and files are kept and judged just as a bench's are.
class CommandAttempt final : private CommandHost {
 public:
  CommandAttempt(const RunContext& context, const TaskSpec& task, TaskBlobs& blobs, TaskHost& host,
                 const CommandStep* step = nullptr);

  // Call it once. Without `checkpoints` it takes none, but still stands still while it is parked.
  Result<TaskResult> Run(const std::stop_token& stop, CommandCheckpoints* checkpoints = nullptr);

  const CommandUsage& usage() const { return usage_; }
  // Without that of the attempts that it went on from.
  std::chrono::nanoseconds own_processor_time() const { return usage_.processor_time - earlier_time_; }
  // Of images, which no test on this node had needed before.
  std::uint64_t loaded_bytes() const { return loaded_bytes_; }
  // These three are for a step.
  const ByteCounts& given_bytes() const { return given_bytes_; }
  const std::string& passed_names() const { return passed_names_; }
  bool has_met_seed() const { return has_met_seed_; }

 private:
  const CommandSetup& command() const { return *test_.setup().command; }
  bool keeps_trees() const { return context_.program->descriptor().rules_version >= kRulesOfWholeTrees; }
  CommandDebugger* debugger() const;  // Null unless one wants this part of the test.

  Result<TaskResult> RunAndJudge(std::shared_ptr<const CommandResumption> from);
  Result<CommandSpec> Describe();
  Result<> AddImages(CommandSpec& spec);
  Result<CommandOutcome> RunToEnd(CommandSpec spec);
  // If the test has a `timeout`. Each follows the log, or adds to it.
  Result<> PlanTimeout(CommandSpec& spec);
  Result<> LogTimeout(const CommandOutcome& outcome);
  Result<> FollowTimeout(std::optional<TimeoutMark> own);
  Result<TaskResult> Conclude(const CommandOutcome& outcome);

  // If it `is_paused_at` that count of calls, it goes on afterwards.
  Result<ViewOfTest> View(std::optional<std::uint64_t> is_paused_at, const TestLook& look);
  // An attempt at a test that is to end with no result first has its kernel end, which hands over its files. Any other
  // gets that error back.
  Result<> EndSoonIfFailed(Result<> going);
  void NoticeStop();

  Result<> ReadImage(std::size_t image, std::uint64_t offset, MutableByteView bytes) override;
  std::array<std::uint8_t, 32> DrawEntropy() override;
  Result<> AddText(abi::Stream stream, ByteView text) override;
  Result<> StartOutput(const std::string& name, std::uint64_t size) override;
  Result<> AddToOutput(ByteView bytes) override;
  Result<> Observe(const CommandUsage& usage) override;
  void Trace(std::string_view line) override {
    if (context_.on_opened) context_.on_opened(line);
  }
  LongFiles* long_files() override { return &long_files_; }
  bool WantsPause() override;
  bool WantsEnd() const override { return is_parting_ || failure_; }
  Result<> WhilePaused(PausedCommand& command) override;
  bool IsCheckpointDue() { return checkpoints_ != nullptr && checkpoints_->IsDue(usage_); }

  const RunContext& context_;
  const TaskId id_;
  TaskBlobs& blobs_;
  TaskHost& host_;
  const CommandStep* const step_;
  OutFiles files_;
  Transcriber transcriber_{blobs_, host_};
  TestPart test_{context_, id_, files_, transcriber_};
  CommandFiles long_files_{files_, blobs_, host_};
  CommandCheckpoints* checkpoints_ = nullptr;

  std::shared_ptr<const Bytes> kernel_;
  std::optional<FilesImage> files_image_;  // It comes after those of the list.
  std::shared_ptr<ImageMemory> files_memory_;
  TimeoutMark logged_;            // The latest.
  bool is_timeout_open_ = false;  // As it began, the log did not say whether it is stopped.
  TestWindow* const window_ = host_.test_window();
  bool is_judged_ = false;  // It has ended, and its log has how.
  std::stop_token stop_;
  bool is_parting_ = false;  // It is being ended for a whole look.
  std::optional<Error> failure_;
  std::optional<Account::Scope> unowned_;  // From that failure, which may be for its run's memory, to its kernel's end.
  std::optional<std::pair<std::string, std::uint64_t>> delivering_;  // The name and size of `output_`.
  std::string passed_names_;
  ByteCounts given_bytes_;
  bool has_met_seed_ = false;
  DraftFile* output_ = nullptr;
  CommandUsage usage_;
  std::chrono::nanoseconds earlier_time_{};
  std::uint64_t loaded_bytes_ = 0;
  SharedImages::RunningCharge memory_{*context_.images};
};

}  // namespace tine
