#include "cluster/etcd/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "cluster/etcd/pause.h"
#include "cluster/etcd/roster.h"

namespace tine::etcd {
namespace {

constexpr int kRenewalsPerLease = 4;
constexpr std::chrono::milliseconds kRetryInterval{100};

constexpr std::string_view kHealthPrefix = "nodes/roster/health/";

std::optional<NodeId> ReporterOf(std::string_view key) {
  return key.starts_with(kHealthPrefix) ? ParseNodeId(key.substr(kHealthPrefix.size())) : std::nullopt;
}

// It repeats only if etcd's lease and both of this node's clocks do. Unlike a random one, a simulation can replay it.
std::string NewNonce(LeaseId lease) {
  const std::int64_t uptime = std::chrono::steady_clock::now().time_since_epoch().count();
  return std::string(AsText(Encode(lease, std::int64_t{WallClock().count()}, uptime)));
}

// Nothing if the key is as it was; and empty if it is not there.
std::optional<std::string_view> NewValue(const Changes& changes, std::string_view key) {
  const auto written = std::ranges::find(changes.written, key, &Entry::key);
  if (written != changes.written.end()) return written->value;
  if (changes.reset || std::ranges::count(changes.deleted, key) > 0) return "";
  return std::nullopt;
}

}  // namespace

std::string HealthReportKey(NodeId reporter) { return std::string(kHealthPrefix) + ToString(reporter); }

Membership::Membership(KeyValueStore& store, MembershipOptions options) : store_(store), options_(options) {}
Membership::~Membership() { Stop(); }

void Membership::OnChange(std::function<void(const LiveNodes&)> handler) { handlers_.push_back(std::move(handler)); }

void Membership::OnConfig(std::function<void(std::string_view)> handler) {
  config_handlers_.push_back(std::move(handler));
}

void Membership::OnHealthReports(std::function<void(const HealthReports&)> handler) {
  report_handler_ = std::move(handler);
}

void Membership::OnTransients(std::function<void(const Transients&)> handler) {
  transient_handlers_.push_back(std::move(handler));
}

void Membership::SetPublishing(bool publishes) {
  if (publishes && !publisher_) publisher_ = std::make_unique<RosterPublisher>(store_);
  if (!publishes) publisher_.reset();
}

void Membership::Start() {
  const MutexLock handling(handling_);
  started_ = true;
  SetPublishing(options_.publishes_roster);
  roster_watch_ = store_.WatchPrefix(kRosterKey, std::bind_front(&Membership::OnRoster, this));
  registrar_ = std::jthread([this](const std::stop_token& stop) { StayRegistered(stop); });
  stand_in_ = std::jthread([this](const std::stop_token& stop) { RenewWhileAnswerIsLate(stop); });
}

void Membership::OfferConfig(std::string_view value) {
  const MutexLock handling(handling_);
  if (!started_) return;
  for (const auto& handler : config_handlers_) handler(value);
}

void Membership::Repeat() {
  const MutexLock handling(handling_);
  if (!started_) return;
  for (const auto& handler : handlers_) handler(live());
}

void Membership::Stop() {
  {
    const MutexLock handling(handling_);
    started_ = false;
  }
  registrar_ = {};
  stand_in_ = {};
  roster_watch_.reset();
  publisher_.reset();
}

LiveNodes Membership::live() const {
  const std::lock_guard lock(mutex_);
  return live_;
}

std::optional<Registration> Membership::registration() const {
  const std::lock_guard lock(mutex_);
  return registration_is_outdated_ ? std::nullopt : registration_;
}

Result<bool> Membership::IsRegisteredAs(Incarnation incarnation) const {
  const std::optional<Entry> found = TRY(store_.Read(RegistrationKey(options_.self)));
  return found && found->modified == RevisionOf(incarnation);
}

void Membership::Suspend() {
  const std::lock_guard lock(mutex_);
  suspended_ = registration_is_outdated_ = true;
}

void Membership::Resume() {
  const std::lock_guard lock(mutex_);
  suspended_ = false;
}

bool Membership::EndOutdatedRegistration() {
  std::unique_lock lock(mutex_);
  const bool suspended = suspended_;
  if (!std::exchange(registration_is_outdated_, false)) return suspended;
  const std::optional<Registration> outdated = std::exchange(registration_, std::nullopt);
  kept_.reset();
  lock.unlock();
  // If this fails, its lease runs out, or the next registration replaces it.
  const std::string key = RegistrationKey(options_.self);
  if (outdated) std::ignore = store_.Commit({{{key, RevisionOf(outdated->incarnation)}}, {Delete{key}}});
  return suspended;
}

bool Membership::is_renewed() const {
  const std::lock_guard lock(mutex_);
  return !Passed(renewed_until_);
}

void Membership::StayRegistered(const std::stop_token& stop) {
  bool was_fine = true;
  std::optional<Incarnation> unlisted;              // As of the last check.
  Deadline next_check = After(2 * options_.lease);  // Seldom, since a slow read holds up the next renewal.
  for (Deadline next; PauseUntil(next, stop);) {
    const Deadline began = std::chrono::steady_clock::now();
    const Result<> fine = EndOutdatedRegistration() ? Fail(ErrorKind::kCancelled, "suspended") : RegisterOrRenew();
    if (fine) {
      const std::lock_guard lock(mutex_);
      renewed_until_ = After(options_.lease);
    }
    if (const std::optional<Registration> current = registration(); fine && current && Passed(next_check)) {
      next_check = After(2 * options_.lease);
      // A publisher that was once served a wrong byte in our key learns better only when the key is written again.
      const LiveNodes roster = live();
      const bool is_listed = roster.contains(options_.self) && roster.at(options_.self) == current->incarnation;
      const bool was_unlisted = unlisted == current->incarnation;
      unlisted = is_listed ? std::nullopt : std::optional(current->incarnation);
      // etcd is asked only if the roster lacks us, so that a large idle cluster reads nothing.
      if (!is_listed && (was_unlisted || IsRegistrationDamaged(*current))) {
        const std::lock_guard lock(mutex_);
        registration_.reset();
      }
    }
    next = began + (fine ? std::chrono::milliseconds(options_.lease) / kRenewalsPerLease : kRetryInterval);
    if (std::exchange(was_fine, fine.has_value()) && !fine && fine.error().kind != ErrorKind::kCancelled) {
      spdlog::warn("cannot stay registered: {}", fine.error().message);
    }
  }
}

void Membership::RenewWhileAnswerIsLate(const std::stop_token& stop) {
  const std::chrono::milliseconds half_lease = std::chrono::milliseconds(options_.lease) / 2;
  for (Deadline next = After(half_lease); PauseUntil(next, stop);) {
    std::unique_lock lock(mutex_);
    const auto kept = registration_is_outdated_ ? std::nullopt : kept_;
    lock.unlock();
    next = kept ? kept->second + half_lease : After(half_lease / kRenewalsPerLease);
    if (!kept || !Passed(next)) continue;
    next = After(half_lease);
    store_.PostRenewal(kept->first);
  }
}

bool Membership::IsRegistrationDamaged(const Registration& current) {
  const Result<std::optional<Entry>> found = store_.Read(RegistrationKey(options_.self));
  if (found && *found && !(*found)->damaged && (*found)->modified > RevisionOf(current.incarnation)) {
    spdlog::error("another process has registered as {}; if that node is running twice, stop one",
                  ToString(options_.self));
  }
  return found && (!*found || (*found)->damaged || (*found)->modified != RevisionOf(current.incarnation));
}

Result<> Membership::RegisterOrRenew() {
  const auto keep = [this](decltype(kept_) kept) {
    const std::lock_guard lock(mutex_);
    kept_ = kept;
  };
  if (const std::optional<Registration> current = registration()) {
    const Deadline sent = std::chrono::steady_clock::now();
    const Result<> renewed = store_.RenewLease(current->lease);
    if (renewed) keep({{current->lease, sent}});
    if (renewed || renewed.error().kind != ErrorKind::kNotFound) return renewed;
    const std::lock_guard lock(mutex_);
    registration_.reset();
  }
  keep({});
  const Deadline sent = std::chrono::steady_clock::now();
  const LeaseId lease = TRY(store_.GrantLease(options_.lease));
  keep({{lease, sent}});
  // The condition keeps an attempt that we gave up on from landing on top of a later one.
  const std::string key = RegistrationKey(options_.self);
  const std::string nonce = NewNonce(lease);
  Transaction claim{{{key, 0}}, {Put{key, nonce, lease}}, {Get{key}}};
  Outcome outcome = TRY(store_.Commit(claim));
  while (!outcome.succeeded) {
    claim.conditions[0].modified = outcome.entries.empty() ? 0 : outcome.entries[0].modified;
    outcome = TRY(store_.Commit(claim));
  }
  const Incarnation incarnation = IncarnationOf(outcome.revision, nonce);
  spdlog::info("registered as incarnation {} of {}", std::to_underlying(incarnation), ToString(options_.self));
  const std::lock_guard lock(mutex_);
  registration_ = {incarnation, lease};
  return {};
}

void Membership::NoteHealthReports(const Changes& changes) {
  HealthReports reports = changes.reset ? HealthReports() : reports_;
  for (const std::string& key : changes.deleted) {
    if (const auto reporter = ReporterOf(key)) reports.erase(*reporter);
  }
  for (const Entry& entry : changes.written) {
    if (const auto reporter = ReporterOf(entry.key)) reports[*reporter] = entry.value;
  }
  if (std::exchange(reports_, std::move(reports)) != reports_ && report_handler_) report_handler_(reports_);
}

void Membership::OnRoster(const Changes& changes) {
  const MutexLock handling(handling_);
  NoteHealthReports(changes);
  if (const std::optional<std::string_view> config = NewValue(changes, kConfigKey)) {
    for (const auto& handler : config_handlers_) handler(*config);
  }
  if (const std::optional<std::string_view> listed = NewValue(changes, kTransientRosterKey);
      listed && std::exchange(transients_, DecodeTransientRoster(*listed)) != transients_) {
    for (const auto& handler : transient_handlers_) handler(transients_);
  }
  const std::optional<std::string_view> roster = NewValue(changes, kRosterKey);
  if (!roster) return;
  const LiveNodes live = DecodeRoster(*roster);
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(live_, live) == live) return;
  }
  for (const auto& handler : handlers_) handler(live);
}

}  // namespace tine::etcd
