#pragma once

#include <thread>

#include "base/wakeup.h"
#include "cluster/health/brake.h"
#include "cluster/health/disk_probe.h"
#include "cluster/health/judge.h"
#include "net/rpc.h"

namespace tine::health {

// Drives a node's Judge: sends its probes, answers those of others, and keeps its report in etcd. It also
// drives the Brake, and sets the transport's TimeoutScale. Thread-safe; nothing here blocks.
class Monitor {
 public:
  struct Options {
    std::filesystem::path data_dir;
    Duration lease{};
    DiskProbe::Usage disk_usage;
  };
  // They are called on the monitor's thread, whenever Judge::silent or Strain::factor changes.
  struct Handlers {
    std::function<void(std::set<NodeId> silent)> on_silence;
    std::function<void(double factor)> on_strain;
  };

  // A transient node has neither a store nor a membership. It keeps its findings to itself, and has no brake.
  Monitor(Options options, Transport& transport, etcd::KeyValueStore* store, etcd::Membership* membership);

  void Start(Handlers handlers);
  // Once it returns, no handler runs.
  void Stop();

  // As in a ClusterView.
  void SetPlaces(const std::vector<std::uint32_t>& hosts, const std::vector<std::uint32_t>& racks);
  // See Brake::OnRoster. When a node is let go, the membership repeats its roster.
  etcd::LiveNodes WithHeldNodes(const etcd::LiveNodes& roster);
  // For each change of the membership or of the reports. See Weigh.
  Verdicts Update(const etcd::LiveNodes& live, const etcd::HealthReports& reports, std::size_t spare,
                  const std::set<NodeId>& leaving);

  // Gives a callback that passes on to `done` the reply to a request or, if that comes first, the news that `node`
  // makes no progress. See Judge::OnSent.
  Rpc::Callback Watch(NodeId node, Deadline due, Judge::Temper temper, Judge::Need need, Rpc::Callback done);
  void Suspect(NodeId node);

  // The cluster's verdict on this node or, if that is worse, what it knows of its own disk.
  Verdict own_verdict() const;
  Verdict own_disk_verdict() const;
  Standing StandingOf(NodeId node) const;
  Verdicts verdicts() const;
  // Whether its last routine call to etcd failed, so that the verdicts may be out of date.
  bool is_out_of_touch() const { return is_out_of_touch_; }
  // This node is strained, or its own lease or many others have lately run out. Silence then says little about a peer.
  bool SuspectsOverload() const;
  const TimeoutScale& timeout_scale() const { return timeout_scale_; }
  Duration lease() const { return lease_; }
  // Calls `done`, which must not wait, with whether the node's host refuses a connection: proof that it has ended.
  void CheckRefuses(NodeId node, std::function<void(bool)> done);
  Duration disk_wait() const { return disk_.Read().wait; }

 private:
  void Run(const Handlers& handlers, const std::stop_token& stop);
  void Send(const Judge::Probe& probe);
  void CheckHeld(NodeId node);
  void RepeatRoster();
  void Answer(const Bytes& request, const Rpc::Reply& reply);
  void PublishIfChanged(Report report, Time now) REQUIRES(mutex_);
  void CheckEtcdIfDue(Time now) REQUIRES(mutex_);
  void WakeIfDozing() REQUIRES(mutex_);

  Transport& transport_;
  etcd::KeyValueStore* const store_;
  etcd::Membership* const membership_;
  const TimeoutScale timeout_scale_ = transport_.timeout_scale();
  const Duration lease_;
  DiskProbe disk_;

  mutable Mutex mutex_;
  Judge judge_ GUARDED_BY(mutex_);
  Brake brake_ GUARDED_BY(mutex_);
  std::map<Judge::Request, std::pair<NodeId, Rpc::Callback>> watched_ GUARDED_BY(mutex_);
  std::size_t live_nodes_ GUARDED_BY(mutex_) = 0;
  bool dozing_ GUARDED_BY(mutex_) = false;
  Time next_publication_ GUARDED_BY(mutex_);
  Time turn_to_report_ GUARDED_BY(mutex_);  // See WaitToReport.
  std::uint64_t turns_ GUARDED_BY(mutex_) = 0;
  Duration etcd_round_trip_ GUARDED_BY(mutex_){};  // Of the last routine call.
  Time next_etcd_check_ GUARDED_BY(mutex_);
  std::atomic<bool> is_out_of_touch_ = false;

  Wakeup wakeup_;
  Rpc rpc_;
  WorkerPool etcd_calls_{2};
  WorkerPool repeater_{1, /*max_queued=*/1};
  std::jthread thread_;
};

}  // namespace tine::health
