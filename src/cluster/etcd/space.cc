#include "cluster/etcd/space.h"

#include <spdlog/spdlog.h>

#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/pause.h"

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;

// A database that is smaller than this is far from any quota.
constexpr std::uint64_t kLeastWatchedBytes = 4 << 20;
constexpr auto kRoundInterval = 2s;
constexpr auto kPatience = 2s;
constexpr auto kPatienceInChores = 10min;
// A compaction reads all of the database.
constexpr std::uint64_t kCompactedBytesPerSecond = 64 << 20;

// Only the metrics have it, and they are long.
Result<std::uint64_t> ReadQuota(GatewayConnection& member, const Json& status) {
  if (NumberField(status, "dbSize") < kLeastWatchedBytes) return kQuotaBytes;
  constexpr std::string_view kName = "\netcd_server_quota_backend_bytes ";
  const std::string metrics = TRY(member.Get("/metrics", kPatience));
  const std::size_t place = metrics.find(kName);
  const double bytes = place == metrics.npos ? 0 : std::strtod(&metrics[place + kName.size()], nullptr);
  return bytes >= 1 && bytes < 1e18 ? static_cast<std::uint64_t>(bytes) : kQuotaBytes;
}

class SpaceKeeper {
 public:
  explicit SpaceKeeper(const std::stop_token& stop) : stop_(stop) {}

  Result<> Round(GatewayConnection& member) {
    const Json status = TRY(Call(member, "maintenance/status", Json::object(), kPatience));
    const Revision earlier = std::exchange(seen_, RevisionOf(status));
    const std::uint64_t used = NumberField(status, "dbSizeInUse");
    const std::uint64_t size = NumberField(status, "dbSize");
    if (size < kLeastWatchedBytes && !IsAlarmed(status)) return {};
    if (quota_ == 0) quota_ = TRY(ReadQuota(member, status));
    least_used_ = std::min(least_used_, used);
    if (IsAlarmed(status)) return EndAlarm(member, status);

    // etcd counts pages as free only after its next write, and a lease is one that changes no key.
    if (std::exchange(has_compacted_, false)) std::ignore = Call(member, "lease/grant", {{"TTL", 1}}, kPatience);
    // Near the bound of CheckRoom, what has been purged must soon be seen to be free.
    const bool is_due = used > least_used_ + quota_ / 16 || (used > quota_ / 8 * 3 && Passed(next_compaction_));
    const bool leads = NumberField(status, "leader") == NumberField(Field(status, "header"), "member_id");
    // Up to the last round's revision, since a read may be being checked against a second member at a later one.
    if (!is_due || !leads || earlier <= compacted_) return {};
    Compact(member, earlier);
    least_used_ = used;
    next_compaction_ = After(std::chrono::seconds(used / kCompactedBytesPerSecond));
    return {};
  }

 private:
  static bool IsAlarmed(const Json& status) { return Field(status, "errors").dump().contains("NOSPACE"); }

  Result<Json> Call(GatewayConnection& member, std::string_view method, const Json& request,
                    std::chrono::milliseconds patience = kPatienceInChores) {
    Json response = TRY(member.Call(method, request, patience, stop_));
    if (const std::optional<Refusal> refusal = ToRefusal(response)) return std::unexpected(refusal->error);
    return response;
  }

  // It fails if somebody has compacted further.
  void Compact(GatewayConnection& member, Revision revision) {
    std::ignore = Call(member, "kv/compaction", {{"revision", revision}, {"physical", true}});
    compacted_ = revision;
    has_compacted_ = true;
  }

  // Any member may end it. One that is still too large raises it again, and then comes here itself.
  Result<> EndAlarm(GatewayConnection& member, const Json& status) {
    const std::uint64_t most_bytes = quota_ / 8 * 7;
    const bool is_news = seen_ > compacted_;
    if (is_news) {
      spdlog::warn("etcd is full; freeing the room that its history takes");
      Compact(member, seen_);
    }
    // The member answers nothing meanwhile, so not again and again.
    if (NumberField(status, "dbSize") > most_bytes && (is_news || Passed(next_defragmenting_))) {
      next_defragmenting_ = After(10s + std::chrono::seconds(10 * quota_ / kCompactedBytesPerSecond / 8));
      TRY(Call(member, "maintenance/defragment", Json::object()));
    }
    // Only a write can purge a run, so the alarm ends even if little room is left.
    const Json alarms = TRY(Call(member, "maintenance/alarm", {{"action", "GET"}}, kPatience));
    for (const Json& alarm : Field(alarms, "alarms")) {
      if (TextField(alarm, "alarm") != "NOSPACE") continue;
      const Json request = {{"action", "DEACTIVATE"}, {"memberID", Field(alarm, "memberID")}, {"alarm", "NOSPACE"}};
      TRY(Call(member, "maintenance/alarm", request, kPatience));
    }
    return {};
  }

  const std::stop_token& stop_;
  std::uint64_t quota_ = 0;
  std::uint64_t least_used_ = 0;  // Since the last compaction.
  Revision seen_ = 0;
  Revision compacted_ = 0;
  bool has_compacted_ = false;
  Deadline next_compaction_;
  Deadline next_defragmenting_;
};

}  // namespace

Result<> Space::CheckRoom() const {
  if (used_bytes <= quota_bytes / 4 * 3) return {};
  return Fail(ErrorKind::kAbort,
              "etcd is full ({} of {} MiB); `tine rm` runs, and have the administrator `tine bin purge` them",
              used_bytes >> 20, quota_bytes >> 20);
}

Result<Space> ReadSpace(GatewayConnection& member) {
  const Json status = TRY(member.Call("maintenance/status", Json::object(), kPatience, {}));
  if (const std::optional<Refusal> refusal = ToRefusal(status)) return std::unexpected(refusal->error);
  return Space{NumberField(status, "dbSizeInUse"), TRY(ReadQuota(member, status))};
}

void KeepSpace(const std::stop_token& stop, const MemberAddress& member, const Access& access) {
  SpaceKeeper keeper(stop);
  std::unique_ptr<GatewayConnection> connection;
  while (PauseUntil(After(kRoundInterval), stop)) {
    if (!connection) connection = GatewayConnection::Open(member, access, kPatience, stop).value_or(nullptr);
    if (connection && !keeper.Round(*connection)) connection.reset();
  }
}

}  // namespace tine::etcd
