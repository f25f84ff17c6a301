#pragma once

#include <thread>

#include "base/wakeup.h"
#include "cluster/health/disk_probe.h"
#include "cluster/health/judge.h"
#include "net/rpc.h"

namespace tine::health {

// Drives a node's Judge: sends its probes, answers those of others, and keeps its report in etcd. Thread-safe; nothing
// here blocks.
class Monitor {
 public:
  struct Options {
    std::filesystem::path data_dir;
    Duration lease{};
    DiskProbe::Usage disk_usage;
  };
  using SilenceHandler = std::function<void(std::set<NodeId> silent)>;

  Monitor(Options options, Transport& transport, etcd::KeyValueStore& store, etcd::Membership& membership);

  // The handler is called on the monitor's thread, whenever Judge::silent changes.
  void Start(SilenceHandler handler);
  // Once it returns, the handler does not run.
  void Stop();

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
  Duration disk_wait() const { return disk_.Read().wait; }

 private:
  void Run(const SilenceHandler& on_silence, const std::stop_token& stop);
  void Send(const Judge::Probe& probe);
  void Answer(const Bytes& request, const Rpc::Reply& reply);
  void PublishIfChanged(Report report, Time now) REQUIRES(mutex_);
  void CheckEtcdIfDue(Time now) REQUIRES(mutex_);
  void WakeIfDozing() REQUIRES(mutex_);

  Transport& transport_;
  etcd::KeyValueStore& store_;
  etcd::Membership& membership_;
  DiskProbe disk_;

  mutable Mutex mutex_;
  Judge judge_ GUARDED_BY(mutex_);
  std::map<Judge::Request, std::pair<NodeId, Rpc::Callback>> watched_ GUARDED_BY(mutex_);
  std::size_t live_nodes_ GUARDED_BY(mutex_) = 0;
  bool dozing_ GUARDED_BY(mutex_) = false;
  Time next_publication_ GUARDED_BY(mutex_);
  Time next_etcd_check_ GUARDED_BY(mutex_);
  std::atomic<bool> is_out_of_touch_ = false;

  Wakeup wakeup_;
  Rpc rpc_;
  WorkerPool etcd_calls_{2};
  std::jthread thread_;
};

}  // namespace tine::health
