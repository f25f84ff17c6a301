#include "cluster/etcd/prefix_watch.h"

#include <spdlog/spdlog.h>

#include "base/threads.h"
#include "cluster/etcd/cross_check.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/pause.h"

namespace tine::etcd {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{100};
constexpr std::size_t kMostEventsAtOnce = 1000;
// A site's etcd speaks on a quiet watch only every ten minutes, by default. If its member fails, the renewals of the
// lease find that out, and the gateway gives up on it.
constexpr std::chrono::seconds kSitePatience = std::chrono::minutes(12);

}  // namespace

PrefixWatch::PrefixWatch(Gateway& gateway, CrossCheck& check, std::string prefix,
                         std::function<void(const Changes&)> handler)
    : gateway_(gateway),
      check_(check),
      prefix_(std::move(prefix)),
      handler_(std::move(handler)),
      thread_(StartThread([this](const std::stop_token& stop) { Run(stop); })) {}

void PrefixWatch::Run(const std::stop_token& stop) {
  for (Deadline next_try; PauseUntil(next_try, stop) && !gateway_.cancelled();) {
    next_try = After(kRetryInterval + gateway_.Jitter());
    const Result<> ended = Follow(stop);
    if (!ended) spdlog::debug("the watch of {} broke: {}", prefix_, ended.error().message);
  }
}

Result<> PrefixWatch::List(const std::stop_token& stop) {
  auto [outcome, cluster] = TRY(check_.Commit({.then = {Get{prefix_, true}}}, stop));
  position_ = {cluster, outcome.revision};
  handler_({.reset = true, .revision = outcome.revision, .written = std::move(outcome.entries)});
  return {};
}

Result<> PrefixWatch::Follow(const std::stop_token& stop) {
  TRY(List(stop));
  const Gateway::Line line = TRY(gateway_.Open(stop));
  const EitherStop stopped(stop, line.abandoned);
  Json request = KeyRange(prefix_, true);
  request["start_revision"] = position_.revision + 1;
  request["progress_notify"] = true;
  TRY(line.connection->Begin("watch", {{"create_request", request}},
                             gateway_.is_sites() ? kSitePatience : gateway_.Stretch(3 * kWatchProgressInterval)));

  Json events = Json::array();
  const Deadline may_move = After(gateway_.LeastStay());
  for (bool is_first = true;; is_first = false) {
    const Result<Json> message = line.connection->Next(Passed(may_move) ? stopped.token() : stop);
    const std::optional<Refusal> refusal = message ? ToRefusal(*message) : Refusal{message.error()};
    if (!message && !stopped.token().stop_requested()) gateway_.NoteClosed();
    if (refusal && !stopped.token().stop_requested()) gateway_.Abandon(line.member);
    if (refusal) return std::unexpected(refusal->error);

    const Json& news = Field(*message, "result");
    // Only a proxy that has resumed the watch says twice that it is created.
    const bool went_back = Field(news, "created") == true && (!is_first || RevisionOf(news) < position_.revision);
    if (went_back || Field(news, "canceled") == true || ClusterOf(news) != position_.cluster) break;
    for (const Json& event : Field(news, "events")) events.push_back(event);
    const auto rest = gateway_.RestBetweenEvents();
    if (events.empty() || (rest.count() > 0 && events.size() < kMostEventsAtOnce && line.connection->HasNext()))
      continue;
    const Changes changes = ToChanges(std::exchange(events, Json::array()));
    position_.revision = changes.revision;
    handler_(changes);
    PauseUntil(After(rest), stop);
  }
  return {};
}

}  // namespace tine::etcd
