#pragma once

#include <atomic>
#include <thread>

#include "base/wakeup.h"
#include "cluster/etcd/allegiance.h"
#include "cluster/etcd/proved_store.h"
#include "cluster/node/catalog.h"
#include "cluster/node/config_relay.h"

namespace tine {

// This node's part in noticing that etcd has gone back, and in the census that follows. See catalog/census.h.
class CensusTaker {
 public:
  using AskMember = std::function<etcd::Allegiance()>;

  CensusTaker(const Catalog& catalog, etcd::EraStore& eras, const etcd::ProvedStore& proved, ConfigRelay& configs,
              AskMember ask_member);

  void CheckSoon() { wakeup_.Ring(); }
  // Whether this node has put back all that it keeps, in the present era. Until then it must let go of nothing.
  bool has_reported() const { return reported_in_ == eras_.era() && reported_in_ != etcd::Era::kUnknown; }
  // False while a node that started with a blank disk has yet to report. If it stopped now, a new cluster would wait.
  bool is_introduced() const { return !started_blank_ || reported_in_ != etcd::Era::kUnknown; }
  // See CensusTable::AwaitedToAdmit. Nodes get a moment to be heard, and longer if they are up.
  Result<> AwaitAdmission(etcd::Era era);
  // Eras are numbered by clocks, so one that etcd has forgotten can have a higher number than the present one. Its
  // versions would then outrank all others for ever. Fails if `held` may be such, and sees to it that an era follows.
  Result<> CheckEraOf(const RunEntry& held);
  // For an entry that this node kept as settled before it asked etcd. True if etcd turns out to have gone back.
  Result<bool> DetectLoss(const RunEntry& held);

 private:
  void Run(const std::stop_token& stop);
  Result<Census> Report(const ClusterConfig& cluster, const std::stop_token& stop);
  Result<> Enrol(etcd::Era era, bool was_counted);
  Result<> PutBackAll(etcd::Era era);
  Result<> PutBackTombstones();

  const Catalog& catalog_;
  etcd::EraStore& eras_;
  const etcd::ProvedStore& proved_;
  ConfigRelay& configs_;
  const AskMember ask_member_;
  const bool started_blank_ = eras_.era() == etcd::Era::kUnknown;
  std::atomic<etcd::Era> reported_in_ = etcd::Era::kUnknown;
  std::atomic<etcd::Era> admits_in_ = etcd::Era::kUnknown;
  bool is_enrolled_ = false;  // These belong to `thread_`.
  bool has_settings_ = false;
  etcd::Era put_back_in_ = etcd::Era::kUnknown;  // While it only waits for its member to vote.
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace tine
