#pragma once

#include <mutex>

#include "compute/engine/engine.h"
#include "data/store/spool.h"
#include "runs/run/task_log.h"
#include "tools/client/lone_checkpoints.h"
#include "tools/client/lone_progress.h"
#include "tools/client/shown_folder.h"

namespace tine {

// What the engine of one standalone run needs. The input log is in memory until it is saved with the run: there is no
// other node to which anything could leave before that.
class LoneNode : public RunServices, private LogStore {
 public:
  LoneNode(Home& home, RunId run, World& world, std::optional<GivenLog> given_log, ListedTools tools,
           std::shared_ptr<Mirrors> mirrors)
      : vault_(home.vault()),
        checkpoints_(home),
        progress_(home.vault()),
        spool_(home.scratch_folder(), std::move(mirrors)),
        shown_folder_(home, run),
        world_(world),
        given_log_(std::move(given_log)),
        tools_(std::move(tools)) {}

  Result<Blob> FindSaved(const RunTicket& ticket, const Hash& hash) override;
  Result<Blob> FetchSaved(const RunTicket& ticket, const Hash& hash, const std::stop_token& stop) override;
  Result<std::unique_ptr<TaskLog>> OpenLog(const RunTicket& ticket, const TaskId& task, FindLead find_lead,
                                           std::stop_token stop) override;
  ListedTools listed_tools() const override { return tools_; }
  void DoubtLead(const RunTicket& /*ticket*/) override {}  // There is no other.
  void SaveTask(EndedTask task) override { progress_.Add(std::move(task)); }
  Spool* SpoolFor(RunId /*run*/) override { return &spool_; }
  const std::filesystem::path* FolderForKeptCheckpoints(const RunTicket& /*ticket*/) const override {
    return &checkpoints_.folder();
  }
  void SaveCheckpoints(EndedCheckpoints ended) override { checkpoints_.Add(std::move(ended)); }

  LoneCheckpoints& checkpoints() { return checkpoints_; }
  ShownFolder& shown_folder() { return shown_folder_; }
  LoneProgress& progress() { return progress_; }

  // Puts what has been recorded so far in the vault.
  Result<FileRef> SaveLog();
  // See RunningTests::Hooks.
  Result<> BeginChain(const TaskId& chain, const LogEntry& entry) { return Append(chain, Hash(), {&entry, 1}); }
  Result<Bytes> SaveLogOfTest(std::uint32_t test);
  std::optional<Cancellation> FindCancellation(std::uint32_t test);

 private:
  Result<std::vector<LogEntry>> Read(const TaskId& task) override;
  Result<> Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) override;

  Vault& vault_;
  LoneCheckpoints checkpoints_;
  LoneProgress progress_;
  Spool spool_;
  ShownFolder shown_folder_;
  World& world_;
  const std::optional<GivenLog> given_log_;
  const ListedTools tools_;
  std::mutex mutex_;
  InputLog recorded_;
};

}  // namespace tine
