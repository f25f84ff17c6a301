#include "cluster/health/monitor.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "cluster/health/turns.h"

namespace tine::health {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestProbe = 4s;
constexpr Duration kLongestRefusal = 400ms;  // Of a connection, by a host whose node has ended.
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

std::string DiskFailure(const DiskProbe::Reading& disk, const TimeoutScale& scale) {
  return disk.unexplained >= scale(kHungDisk) ? "its disk hangs; check the disk" : disk.failure;
}

void LogChange(NodeId self, const Verdict& before, const Verdict& now) {
  if (now.standing == before.standing) return;
  if (now.standing == Standing::kOk) return spdlog::info("{} is healthy again", tine::ToString(self));
  spdlog::warn("{} {}: {}", tine::ToString(self), now.standing == Standing::kSlow ? "is slow" : "has failed",
               now.reason);
}

// As it doubles, and when it is over.
void LogStrain(double& logged, double now) {
  constexpr double kWorthALine = 4;
  if (now == 1 && std::exchange(logged, now) > 1) spdlog::info("this node is no longer strained");
  if (now < std::max(kWorthALine, 2 * logged)) return;
  logged = now;
  spdlog::warn("this node or the cluster is overloaded, so its timeouts are {:.0f} times as long", now);
}

}  // namespace

Monitor::Monitor(Options options, Transport& transport, etcd::KeyValueStore* store, etcd::Membership* membership)
    : transport_(transport),
      store_(store),
      membership_(membership),
      lease_(options.lease),
      disk_(options.data_dir, std::move(options.disk_usage)),
      judge_(transport.self(), options.lease, std::bind_front(&Transport::ContactWith, &transport)),
      brake_(transport.self(), options.lease),
      rpc_(transport, Channel::kHealth,
           [this](NodeId /*from*/, const Bytes& request, const Rpc::Reply& reply) { Answer(request, reply); }) {
  transport.OnLoss([this](NodeId node) {
    const MutexLock lock(mutex_);
    judge_.OnLoss(node);
    WakeIfDozing();
  });
}

void Monitor::Start(Handlers handlers) {
  thread_ = std::jthread(std::bind_front(&Monitor::Run, this, std::move(handlers)));
}

void Monitor::Stop() {
  thread_ = {};
  rpc_.Cancel();
}

void Monitor::SetPlaces(const std::vector<std::uint32_t>& hosts, const std::vector<std::uint32_t>& racks) {
  const MutexLock lock(mutex_);
  judge_.SetHosts(hosts);
  brake_.SetRacks(racks.empty() ? hosts : racks);
}

etcd::LiveNodes Monitor::WithHeldNodes(const etcd::LiveNodes& roster) {
  const MutexLock lock(mutex_);
  WakeIfDozing();
  const bool held_any = brake_.holds_any();
  etcd::LiveNodes live = brake_.OnRoster(roster, judge_.strain(), After(0s));
  if (!held_any && brake_.holds_any()) {
    spdlog::warn("leases have run out, perhaps from overload; waiting for those nodes before doing without them");
  }
  return live;
}

bool Monitor::SuspectsOverload() const {
  if (membership_ != nullptr && !membership_->is_renewed()) return true;
  const MutexLock lock(mutex_);
  return judge_.strain().is_high() || brake_.holds_any() || brake_.HaveManyLapsed(After(0s));
}

void Monitor::CheckRefuses(NodeId node, std::function<void(bool)> done) {
  transport_.TestDial(node, After(timeout_scale_(kLongestRefusal)), [done = std::move(done)](const Result<>& dialled) {
    done(!dialled && dialled.error().kind == ErrorKind::kNotFound);
  });
}

void Monitor::CheckHeld(NodeId node) {
  CheckRefuses(node, [this, node](bool refuses) {
    const MutexLock lock(mutex_);
    if (refuses && brake_.OnRefused(node)) RepeatRoster();
  });
}

void Monitor::RepeatRoster() {
  repeater_.Post([this] { membership_->Repeat(); });
}

Verdicts Monitor::Update(const etcd::LiveNodes& live, const etcd::HealthReports& reports, std::size_t spare,
                         const std::set<NodeId>& leaving) {
  Reports decoded = DecodeReports(reports);
  Verdicts verdicts = Weigh(live, decoded, spare, leaving);
  const MutexLock lock(mutex_);
  if (decoded != judge_.reports()) {
    turn_to_report_ = After(WaitToReport(transport_.self(), ++turns_, live.size(), etcd_round_trip_));
  }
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
  if (std::string failure = DiskFailure(disk, timeout_scale_); !failure.empty())
    return {Standing::kFailed, std::move(failure)};
  if (disk.is_slow_only_for_work) return {Standing::kSlow, "its disk is slow for some of its files; check the disk"};
  if (disk.unexplained < timeout_scale_(Judge::kDiskStall)) return {};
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

void Monitor::Run(const Handlers& handlers, const std::stop_token& stop) {
  std::set<NodeId> last_silent;
  Verdict last_verdict;
  double logged_strain = 1;
  for (Judge::Due due; wakeup_.Sleep(due.sleep, stop);) {
    const DiskProbe::Reading disk = disk_.Read();
    std::vector<std::pair<Rpc::Callback, Result<Bytes>>> given_up;
    std::set<NodeId> silent;
    std::vector<NodeId> held;
    const double last_strain = timeout_scale_.factor();
    {
      const MutexLock lock(mutex_);
      const Time now = After(0s);
      due = judge_.Tick(now);
      timeout_scale_.Set(judge_.strain().factor());
      if (brake_.Tick(judge_.strain(), now)) RepeatRoster();
      held = brake_.TakeDueDials(judge_.strain(), now);
      if (brake_.holds_any()) due.sleep = std::min(due.sleep, judge_.strain()(Judge::kTick));
      for (const auto& [request, resource] : due.given_up) {
        auto [node, done] = std::move(watched_.extract(request).mapped());
        given_up.emplace_back(std::move(done),
                              Fail(ErrorKind::kUnavailable, "{}{}", tine::ToString(node),
                                   resource == Resource::kLink ? " does not answer" : "'s disk hangs"));
      }
      dozing_ = due.sleep > judge_.strain()(Judge::kTick);
      silent = judge_.silent();
      if (store_ != nullptr) {
        PublishIfChanged({judge_.Complaints(now), DiskFailure(disk, timeout_scale_)}, now);
        CheckEtcdIfDue(now);
      }
      disk_.Refresh(timeout_scale_(RoutineAge(live_nodes_)));
    }
    if (timeout_scale_.factor() != last_strain) handlers.on_strain(timeout_scale_.factor());
    LogStrain(logged_strain, timeout_scale_.factor());
    if (silent != last_silent) handlers.on_silence(last_silent = silent);
    for (auto& [done, error] : given_up) done(std::move(error));
    for (const Judge::Probe& probe : due.probes) Send(probe);
    for (const NodeId node : held) CheckHeld(node);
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
  if (!probe.routine) disk_.Refresh(timeout_scale_(kFreshDiskReading));
  const Deadline deadline = After(timeout_scale_(kLongestProbe));
  const auto ask = [=, this] {
    const std::size_t padding = probe.huge ? kHugeProbeBytes : probe.large ? kLargeProbeBytes : 0;
    rpc_.Call(probe.node, Encode(ProbeRequest(probe.routine, Bytes(padding))), deadline, end);
  };
  if (!probe.dials) return ask();
  transport_.TestDial(probe.node, deadline, [=, this](const Result<>& dialled) {
    if (!dialled) return end(std::unexpected(dialled.error()));
    {
      const MutexLock lock(mutex_);
      judge_.OnDialled(probe.node, After(0s));
    }
    ask();
  });
}

void Monitor::Answer(const Bytes& request, const Rpc::Reply& reply) {
  auto [routine, padding] = Decode<ProbeRequest>(request, "probe").value_or(ProbeRequest(true, {}));
  if (!routine) disk_.Refresh(timeout_scale_(kFreshDiskReading));
  reply(Encode(ProbeReply(std::min<Duration>(disk_.Read().unexplained, 1h) / 1us, std::move(padding))));
}

// It is compared with what etcd has, so a write that was lost, or that landed late, is put right.
void Monitor::PublishIfChanged(Report report, Time now) {
  const auto published = judge_.reports().find(transport_.self());
  if (report == (published == judge_.reports().end() ? Report() : published->second)) {
    // Its wait begins when it has something to say, since hundreds may then have too.
    turn_to_report_ = now + WaitToReport(transport_.self(), turns_, live_nodes_, etcd_round_trip_);
    return;
  }
  if (now < next_publication_ || (now < turn_to_report_ && report.disk_failure.empty())) return;
  const std::optional<etcd::Registration> registration = membership_->registration();
  if (!registration) return;
  next_publication_ = Time::max();
  etcd_calls_.Post([this, report = std::move(report), lease = registration->lease] {
    const std::string key = etcd::HealthReportKey(transport_.self());
    std::ignore = store_->Commit({.then = {report == Report() ? etcd::Operation(etcd::Delete{key})
                                                              : etcd::Put{key, EncodeReport(report), lease}}});
    const MutexLock lock(mutex_);
    next_publication_ = After(timeout_scale_(kPublicationPause));
  });
}

// A member whose disk hangs goes on passing leases to its leader, but tells its watchers nothing more. A read waits for
// it to catch up, so the store moves to another member, and takes the watch along.
void Monitor::CheckEtcdIfDue(Time now) {
  if (now < next_etcd_check_ || live_nodes_ == 0) return;
  next_etcd_check_ = Time::max();
  etcd_calls_.Post([this, now] {
    is_out_of_touch_ = !store_->Read(etcd::HealthReportKey(transport_.self()));
    const MutexLock lock(mutex_);
    etcd_round_trip_ = std::chrono::ceil<Duration>(After(0s) - now);
    next_etcd_check_ = After(timeout_scale_(RoutineAge(live_nodes_)));
  });
}

void Monitor::WakeIfDozing() {
  if (std::exchange(dozing_, false)) wakeup_.Ring();
}

}  // namespace tine::health
