#pragma once

#include "base/mutex.h"
#include "cluster/config/config_table.h"
#include "cluster/node/pack_saver.h"
#include "compute/engine/engine.h"

namespace tine {

// What a run's lead tells the engines of other nodes.
// A large job is left out of it.
RunTicket TicketFor(const RunEntry& entry, bool head_start);
// All of the run's job. Like a task that reads an input, it waits for as long as some holder may have it.
Result<JobSpec> FetchJob(const Catalog& catalog, const RunEntry& entry, const std::stop_token& stop);

// Gives this node's engine the programs, inputs and input logs of the runs that it works on.
class TaskServices : public RunServices {
 public:
  // What a standing node has from its vault and from etcd. Each may block.
  struct Records {
    std::function<Result<Blob>(const Hash&)> find_here;
    std::function<Result<std::vector<NodeId>>(RunId)> find_holders;
    std::function<Result<ClusterConfig>()> read_config;
  };

  TaskServices(Peers& peers, PackSaver& pack_saver, Records records, const ClusterConfig& cluster)
      : peers_(peers),
        pack_saver_(pack_saver),
        records_(std::move(records)),
        tools_(cluster.tools),
        tools_generation_(cluster.generation) {}

  void SetListedTools(const ClusterConfig& cluster);
  ListedTools listed_tools() const override;
  Result<> ConfirmListedTools(RunId run, const std::stop_token& stop) override;

  Result<Blob> FindSaved(const RunTicket& ticket, const Hash& hash) override;
  Result<Blob> FetchSaved(const RunTicket& ticket, const Hash& hash, const std::stop_token& stop) override;
  Result<std::unique_ptr<TaskLog>> OpenLog(const RunTicket& ticket, const TaskId& task, FindLead find_lead,
                                           std::stop_token stop) override;
  void DoubtLead(const RunTicket& ticket) override;
  void SaveTask(EndedTask task) override { pack_saver_.Add(std::move(task)); }
  const std::filesystem::path* FolderForKeptCheckpoints(const RunTicket& ticket) const override {
    return ticket.level >= kLevelOfPrivateRuns ? &pack_saver_.scratch_folder() : nullptr;
  }
  void SaveCheckpoints(EndedCheckpoints ended) override { pack_saver_.Add(std::move(ended)); }

 private:
  Peers& peers_;
  PackSaver& pack_saver_;
  const Records records_;
  mutable Mutex tools_mutex_;
  ListedTools tools_ GUARDED_BY(tools_mutex_);
  decltype(ClusterConfig::generation) tools_generation_ GUARDED_BY(tools_mutex_);
  std::set<RunId> confirmed_for_ GUARDED_BY(tools_mutex_);
};

}  // namespace tine
