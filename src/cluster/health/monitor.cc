#include "cluster/health/monitor.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace tine::health {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestProbe = 4s;
constexpr Duration kFreshDiskReading = 150ms;
// A thousand quiet nodes must not keep etcd busy; nor the disk of their host, if they share one.
constexpr Duration kRoutineAge = 3s;
constexpr Duration kRoutineAgePerNode = 20ms;
// With no peer's word for it, and even if the cluster cannot do without this node.
constexpr Duration kHungDisk = 20s;
constexpr Duration kPublicationPause = 300ms;
// More than a jumbo frame of 9,000 bytes, and less than TCP's first window, so that it takes no more round trips.
constexpr std::size_t kLargeProbeBytes = 10'000;
// More than the largest packet that IP allows.
constexpr std::size_t kHugeProbeBytes = 70'000;

using ProbeRequest = std::pair<bool, Bytes>;         // Whether it is routine; and padding.
using ProbeReply = std::pair<std::uint32_t, Bytes>;  // The disk's wait in microseconds; and the same padding.

Duration RoutineAge(std::size_t nodes) { return std::max(kRoutineAge, static_cast<int>(nodes) * kRoutineAgePerNode); }

std::string DiskFailure(const DiskProbe::Reading& disk) {
  return disk.unexplained >= kHungDisk ? "its disk hangs; check the disk" : disk.failure;
}

void LogChange(NodeId self, const Verdict& before, const Verdict& now) {
  if (now.standing == before.standing) return;
  if (now.standing == Standing::kOk) return spdlog::info("{} is healthy again", tine::ToString(self));
  spdlog::warn("{} {}: {}", tine::ToString(self), now.standing == Standing::kSlow ? "is slow" : "has failed",
               now.reason);
}

}  // namespace

Monitor::Monitor(Options options, Transport& transport, etcd::KeyValueStore& store, etcd::Membership& membership)
    : transport_(transport),
      store_(store),
      membership_(membership),
      disk_(options.data_dir, std::move(options.disk_usage)),
      judge_(transport.self(), options.lease),
      rpc_(transport, Channel::kHealth,
           [this](NodeId /*from*/, const Bytes& request, const Rpc::Reply& reply) { Answer(request, reply); }) {
  transport.OnLoss([this](NodeId node) {
    const MutexLock lock(mutex_);
    judge_.OnLoss(node);
    WakeIfDozing();
  });
}

void Monitor::Start(SilenceHandler handler) {
  thread_ = std::jthread(std::bind_front(&Monitor::Run, this, std::move(handler)));
}

void Monitor::Stop() {
  thread_ = {};
  rpc_.Cancel();
}

Verdicts Monitor::Update(const etcd::LiveNodes& live, const etcd::HealthReports& reports, std::size_t spare,
                         const std::set<NodeId>& leaving) {
  Reports decoded = DecodeReports(reports);
  Verdicts verdicts = Weigh(live, decoded, spare, leaving);
  const MutexLock lock(mutex_);
  judge_.SetCluster(live, std::move(decoded), verdicts, After(0s));
  live_nodes_ = live.size();
  WakeIfDozing();
  return verdicts;
}

Rpc::Callback Monitor::Watch(NodeId node, Deadline due, Judge::Temper temper, Judge::Need need, Rpc::Callback done) {
  const MutexLock lock(mutex_);
  WakeIfDozing();
  const Judge::Request request = judge_.OnSent(node, due, temper, need);
  watched_.try_emplace(request, node, std::move(done));
  return [this, request](Result<Bytes> reply) {
    decltype(watched_)::node_type call;
    {
      const MutexLock ending(mutex_);
      judge_.OnReplied(request);
      call = watched_.extract(request);
    }
    if (call) call.mapped().second(std::move(reply));
  };
}

void Monitor::Suspect(NodeId node) {
  const MutexLock lock(mutex_);
  judge_.Suspect(node, After(0s));
  WakeIfDozing();
}

Verdict Monitor::own_verdict() const {
  const Verdict disk = own_disk_verdict();
  const MutexLock lock(mutex_);
  const auto judged = judge_.verdicts().find(transport_.self());
  return disk.standing == Standing::kFailed || judged == judge_.verdicts().end() ? disk : judged->second;
}

Verdict Monitor::own_disk_verdict() const {
  const DiskProbe::Reading disk = disk_.Read();
  if (std::string failure = DiskFailure(disk); !failure.empty()) return {Standing::kFailed, std::move(failure)};
  if (disk.is_slow_only_for_work) return {Standing::kSlow, "its disk is slow for some of its files; check the disk"};
  if (disk.unexplained < Judge::kDiskStall) return {};
  return {Standing::kSlow, fmt::format("its disk takes {} s or more to sync; check the disk", disk.wait / 1s)};
}

Standing Monitor::StandingOf(NodeId node) const {
  const MutexLock lock(mutex_);
  return judge_.StandingOf(node);
}

Verdicts Monitor::verdicts() const {
  const MutexLock lock(mutex_);
  return judge_.verdicts();
}

void Monitor::Run(const SilenceHandler& on_silence, const std::stop_token& stop) {
  std::set<NodeId> last_silent;
  Verdict last_verdict;
  for (Judge::Due due; wakeup_.Sleep(due.sleep, stop);) {
    const DiskProbe::Reading disk = disk_.Read();
    std::vector<std::pair<Rpc::Callback, Result<Bytes>>> given_up;
    std::set<NodeId> silent;
    {
      const MutexLock lock(mutex_);
      const Time now = After(0s);
      due = judge_.Tick(now);
      for (const auto& [request, resource] : due.given_up) {
        auto [node, done] = std::move(watched_.extract(request).mapped());
        given_up.emplace_back(std::move(done),
                              Fail(ErrorKind::kUnavailable, "{}{}", tine::ToString(node),
                                   resource == Resource::kLink ? " does not answer" : "'s disk hangs"));
      }
      dozing_ = due.sleep > Judge::kTick;
      silent = judge_.silent();
      PublishIfChanged({judge_.Complaints(now), DiskFailure(disk)}, now);
      CheckEtcdIfDue(now);
      disk_.Refresh(RoutineAge(live_nodes_));
    }
    if (silent != last_silent) on_silence(last_silent = silent);
    for (auto& [done, error] : given_up) done(std::move(error));
    for (const Judge::Probe& probe : due.probes) Send(probe);
    const Verdict verdict = own_verdict();
    LogChange(transport_.self(), std::exchange(last_verdict, verdict), verdict);
  }
}

// The dial comes first: a node whose port is closed goes on answering over the connections that it made itself.
void Monitor::Send(const Judge::Probe& probe) {
  const auto end = [this, node = probe.node](const Result<Bytes>& reply) {
    std::optional<Judge::Answer> answer;
    const auto decoded = reply ? Decode<ProbeReply>(*reply, "probe") : std::unexpected(reply.error());
    if (decoded) answer = {std::chrono::microseconds(decoded->first), disk_.Read().wait};
    const MutexLock lock(mutex_);
    judge_.OnProbeEnded(node, answer, After(0s));
  };
  if (!probe.routine) disk_.Refresh(kFreshDiskReading);
  const Deadline deadline = After(kLongestProbe);
  transport_.TestDial(probe.node, deadline, [=, this](const Result<>& dialled) {
    if (!dialled) return end(std::unexpected(dialled.error()));
    rpc_.Call(probe.node,
              Encode(ProbeRequest(probe.routine, Bytes(probe.huge    ? kHugeProbeBytes
                                                       : probe.large ? kLargeProbeBytes
                                                                     : 0))),
              deadline, end);
  });
}

void Monitor::Answer(const Bytes& request, const Rpc::Reply& reply) {
  auto [routine, padding] = Decode<ProbeRequest>(request, "probe").value_or(ProbeRequest(true, {}));
  if (!routine) disk_.Refresh(kFreshDiskReading);
  reply(Encode(ProbeReply(std::min<Duration>(disk_.Read().unexplained, 1h) / 1us, std::move(padding))));
}

// It is compared with what etcd has, so a write that was lost, or that landed late, is put right.
void Monitor::PublishIfChanged(Report report, Time now) {
  const auto published = judge_.reports().find(transport_.self());
  if (now < next_publication_ || report == (published == judge_.reports().end() ? Report() : published->second)) return;
  const std::optional<etcd::Registration> registration = membership_.registration();
  if (!registration) return;
  next_publication_ = Time::max();
  etcd_calls_.Post([this, report = std::move(report), lease = registration->lease] {
    const std::string key = etcd::HealthReportKey(transport_.self());
    std::ignore = store_.Commit({.then = {report == Report() ? etcd::Operation(etcd::Delete{key})
                                                             : etcd::Put{key, EncodeReport(report), lease}}});
    const MutexLock lock(mutex_);
    next_publication_ = After(kPublicationPause);
  });
}

// A member whose disk hangs goes on passing leases to its leader, but tells its watchers nothing more. A read waits for
// it to catch up, so the store moves to another member, and takes the watch along.
void Monitor::CheckEtcdIfDue(Time now) {
  if (now < next_etcd_check_ || live_nodes_ == 0) return;
  next_etcd_check_ = Time::max();
  etcd_calls_.Post([this] {
    is_out_of_touch_ = !store_.Read(etcd::HealthReportKey(transport_.self()));
    const MutexLock lock(mutex_);
    next_etcd_check_ = After(RoutineAge(live_nodes_));
  });
}

void Monitor::WakeIfDozing() {
  if (std::exchange(dozing_, false)) wakeup_.Ring();
}

}  // namespace tine::health
