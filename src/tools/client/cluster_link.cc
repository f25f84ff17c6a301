#include "tools/client/cluster_link.h"

#include <random>
#include <ranges>
#include <thread>
#include <utility>

#include "net/socket.h"
#include "tools/client/first_to_answer.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

// A node that is paused or cut off never says no, and any other will do. So the first is given little time.
constexpr std::chrono::milliseconds kFirstConnectTime = 400ms;
constexpr std::chrono::milliseconds kLongestConnectTime = 3s;
// A host that is off, or whose port is closed, says nothing at all. Dialling another as well costs next to nothing.
constexpr std::chrono::milliseconds kDialStagger = 15ms;
constexpr std::size_t kMostDialsAtOnce = 3;
constexpr std::chrono::milliseconds kWideDialStagger = 5ms;  // So that a sweep gets through a thousand hosts.
constexpr auto kSweepTime = 10s;
constexpr double kMostScale = 16;
// Long enough for etcd to elect a leader; and for a client that has a run to lose, for a whole cluster to restart.
constexpr auto kPatience = 6s;
constexpr auto kPatienceInWait = 25s;
constexpr auto kRetryPause = 200ms;
// A node that hangs is noticed by its silence. This is for one that is proving a very large input.
constexpr auto kLongestCall = 24h;
// A machine that loses power closes no connection, and any other node can answer as well as it did.
constexpr auto kFirstSilence = 1300ms;
constexpr auto kCheckPeriod = 2s;
constexpr unsigned kMostDetours = 2;  // As many as the nodes that may fail at no cost.

// When several nodes are asked through `relay` and none can be reached, it is likelier to be at fault than they are.
bool SeemsCutOff(NodeId relay, std::span<const NodeId> nodes, std::span<const Bytes> replies) {
  std::size_t unreached = 0;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i] == relay) continue;
    const Result<Done> reply = DecodeReply<Done>(replies[i]);
    if (reply || reply.error().kind != ErrorKind::kUnavailable) return false;
    ++unreached;
  }
  return unreached > 1;
}

// Tries as many as there is `time` for. If none of them answers, the last of them is first.
bool PutAnsweringNodeFirst(const ClientConfig& config, std::vector<NodeId>& nodes, std::chrono::milliseconds time) {
  const auto count = std::min<std::size_t>(nodes.size(), time / kWideDialStagger * 3 / 4);
  const std::optional<std::size_t> position =
      FirstToAnswer(config, std::span(nodes).first(count), kWideDialStagger, After(time));
  std::ranges::rotate(nodes, nodes.begin() + position.value_or(count - 1));
  return position.has_value();
}

}  // namespace

ClusterLink::ClusterLink(ClientConfig config)
    : config_(std::move(config)), nodes_(config_.cluster.AllNodes()), patience_(kPatience) {
  std::ranges::shuffle(nodes_, std::minstd_rand(std::random_device()()));
}

ClusterLink::ClusterLink(NodeId self, Door door) : door_(std::move(door)), nodes_{self}, patience_(kPatience) {}

std::unique_ptr<Courier> ClusterLink::Clone() const {
  return door_ ? std::make_unique<ClusterLink>(node(), door_) : std::make_unique<ClusterLink>(config_);
}

void ClusterLink::BeginWait(std::stop_token stop) {
  patience_ = kPatienceInWait;
  stop_ = std::move(stop);
}

void ClusterLink::EndWait() {
  patience_ = kPatience;
  stop_ = {};
}

void ClusterLink::Switch() {
  if (!connection_) return;
  connection_.reset();
  std::ranges::rotate(nodes_, nodes_.begin() + 1);
}

void ClusterLink::SwitchIfCutOff() {
  if (!connection_ || nodes_.size() == 1 || !Passed(next_check_)) return;
  const Deadline asked = After(0s);
  const Result<NodeStatus> status = connection_->Probe(After(scale_(kLongestConnectTime)));
  if (status) NotePace(asked);
  next_check_ = After(kCheckPeriod);
  if (!status || !status->ready || status->health == "failed") Switch();
}

std::vector<Bytes> ClusterLink::Exchange(std::span<const NodeId> nodes, PeerRequest request) {
  if (auto* get = std::get_if<GetBlobs>(&request)) get->only_if_healthy = !insists_;
  if (auto* offer = std::get_if<OfferFiles>(&request)) offer->run = source_run_;
  const Relay relay{{nodes.begin(), nodes.end()}, std::move(request)};
  for (unsigned detours = 0;; ++detours, Switch()) {
    Result<std::vector<Bytes>> replies = Call(relay);
    if (!replies || replies->size() != nodes.size()) {
      return {nodes.size(), EncodeError(replies ? Error{ErrorKind::kBadInput, "malformed reply"} : replies.error())};
    }
    if (door_ || detours == kMostDetours || !SeemsCutOff(node(), nodes, *replies)) return *std::move(replies);
  }
}

Result<Bytes> ClusterLink::CallOnce(ByteView request, bool first_try, bool any_node_will_do) {
  if (door_) return door_(request);
  if (lost_) return std::unexpected(*lost_);
  if (!connection_) TRY(Connect());
  if (!any_node_will_do) TRY(CheckNodeIsCurrent());
  Result<Bytes> reply =
      connection_->Call(request, After(kLongestCall), scale_(first_try ? kFirstSilence : ClientConnection::kPatience));
  if (reply) heard_until_ = After(kPatienceInWait);
  return reply;
}

std::optional<RunEntry> ClusterLink::Search(FindRun request) {
  if (stop_.stop_requested()) return std::nullopt;
  const Result<Bytes> encoded =
      CallOnce(EncodeRequest(UserRequest(SearchForRun{request})), /*first_try=*/false, /*any_node_will_do=*/false);
  Result<RunEntry> found = encoded ? DecodeReply<RunEntry>(*encoded) : std::unexpected(encoded.error());
  return found ? std::optional(*std::move(found)) : std::nullopt;
}

Result<> ClusterLink::CheckNodeIsCurrent() {
  if (generation_of_node_ >= config_.cluster.generation) return {};
  generation_of_node_ = TRY(connection_->Probe(After(scale_(kLongestConnectTime)))).generation;
  if (generation_of_node_ >= config_.cluster.generation) return {};
  return Fail(ErrorKind::kUnavailable,
              "the cluster cannot tell: {0} has missed a change of its configuration; start the other nodes, or copy "
              "cluster.toml to {0} and restart it",
              ToString(node()));
}

Result<> ClusterLink::Connect() {
  Refusals refusals;
  const Result<> connected = Sweep(refusals);
  const bool most_refused = refusals.nodes.size() > nodes_.size();
  const bool all_refused = nodes_.empty();
  nodes_.insert(nodes_.end(), refusals.nodes.begin(), refusals.nodes.end());
  if (connected || refusals.nodes.empty()) return connected;
  if (all_refused || (most_refused && !ever_connected_)) return std::unexpected(refusals.last);
  return Fail(ErrorKind::kUnavailable, "{}; also, {}", connected.error().message, refusals.last.message);
}

Result<> ClusterLink::Sweep(Refusals& refusals) {
  Deadline began = After(0s);
  std::vector<Late> late;
  Error last;
  std::chrono::milliseconds time = kFirstConnectTime;
  bool was_hung_up_on = false;
  for (std::size_t left = nodes_.size(); left > 0 && !stop_.stop_requested(); --left) {
    std::optional<Result<ClientConnection>> resumed = Resume(late);
    if (!resumed && Passed(began + scale_(kSweepTime))) break;
    Deadline deadline = After(scale_(time));
    // After a silence, as many as there is time for: of hundreds of nodes, only one may run. But not at once if
    // their hosts answer, since all may be overloaded.
    const bool may_be_overloaded = (!late.empty() && late.size() <= kMostDetours) || scale_.factor() > 1;
    const bool is_wide = time > kFirstConnectTime && nodes_.size() > 1 && !resumed && !may_be_overloaded;
    if (is_wide && PutAnsweringNodeFirst(config_, nodes_, time)) deadline = After(time);
    bool accepted = resumed.has_value();
    Result<ClientConnection> opened =
        resumed ? *std::move(resumed) : Dial(is_wide ? 1 : kMostDialsAtOnce, deadline, accepted, late);
    generation_of_node_ = 0;
    if (opened && PassesOver(*opened, After(scale_(time)))) {
      left = nodes_.size() + 1;  // It comes round to this node again, if no other will do.
      if (passed_over_.size() <= kMostDetours) began = After(0s);
      std::ranges::rotate(nodes_, nodes_.begin() + 1);
      continue;
    }
    if (opened) {
      connection_ = *std::move(opened);
      ever_connected_ = true;
      next_check_ = After(kCheckPeriod);
      return {};
    }
    if (opened.error().kind != ErrorKind::kUnavailable) {
      refusals.nodes.push_back(node());
      refusals.last = opened.error();
      nodes_.erase(nodes_.begin());
      if (nodes_.empty()) break;
      continue;
    }
    last = opened.error();
    // This process has been kept from running, and a node hangs up on one that dawdles.
    if (Passed(deadline + scale_(kFirstConnectTime))) NotePace(deadline);
    if (Passed(deadline) && time < kLongestConnectTime) {
      time = std::min(3 * time, kLongestConnectTime);
      left = nodes_.size() + 1;  // It may be that all are slow.
    } else if (accepted && !Passed(deadline) && !std::exchange(was_hung_up_on, true)) {
      left = nodes_.size() + 1;  // That node is up, and may be the only one.
    }
    std::ranges::rotate(nodes_, nodes_.begin() + 1);
  }
  return Fail(ErrorKind::kUnavailable, "cannot reach the cluster ({}); start it with `tine cluster up`", last.message);
}

Result<ClientConnection> ClusterLink::Dial(std::size_t count, Deadline deadline, bool& accepted,
                                           std::vector<Late>& late) {
  const Deadline began = After(0s);
  std::vector<HostPort> addresses;
  for (const NodeId next : nodes_ | std::views::take(count)) addresses.push_back(config_.cluster.address(next));
  auto dialled = ConnectToAny(addresses, kDialStagger, deadline);
  accepted = dialled.has_value();
  const std::size_t position = dialled ? dialled->first : 0;
  // One that has refused does not take the turn of those before it, which may only be far away.
  std::rotate(nodes_.begin(), nodes_.begin() + position, nodes_.begin() + position + 1);
  Result<Fd> socket = dialled ? Result<Fd>(std::move(dialled->second)) : std::unexpected(dialled.error());
  ClientConnection connection =
      TRY(ClientConnection::Begin(node(), addresses[position], std::move(socket), config_.credentials));
  const Result<> greeted = connection.Greet(deadline, scale_(ClientConnection::kPatience));
  if (greeted) {
    NotePace(began);
    return connection;
  }
  if (Passed(deadline) && greeted.error().kind == ErrorKind::kUnavailable)
    late.emplace_back(node(), std::move(connection), began);
  return std::unexpected(greeted.error());
}

// To begin again elsewhere would only give an overloaded cluster more handshakes to make.
std::optional<Result<ClientConnection>> ClusterLink::Resume(std::vector<Late>& late) {
  const auto found = std::ranges::find_if(
      late, [&](const Late& one) { return one.connection.HasNews() && std::ranges::count(nodes_, one.node) > 0; });
  if (found == late.end()) return std::nullopt;
  Late resumed = std::move(*found);
  late.erase(found);
  std::ranges::rotate(nodes_, std::ranges::find(nodes_, resumed.node));
  NotePace(resumed.dialled);
  const std::chrono::milliseconds patience = scale_(kLongestConnectTime);
  const Result<> greeted = resumed.connection.Greet(After(2 * patience), patience);
  return greeted ? Result<ClientConnection>(std::move(resumed.connection)) : std::unexpected(greeted.error());
}

void ClusterLink::NotePace(Deadline asked) {
  scale_.Set(std::clamp(std::chrono::duration<double>(After(0s) - asked) / kFirstConnectTime, 1.0, kMostScale));
}

// Each node once at most.
bool ClusterLink::PassesOver(ClientConnection& connection, Deadline deadline) {
  if (nodes_.size() == 1 || passed_over_.contains(node())) return false;
  const Result<NodeStatus> status = connection.Probe(deadline);
  if (status) generation_of_node_ = status->generation;
  // While etcd has no quorum no node is ready, and there may be a thousand.
  const bool is_fit = status && status->health == "ok" && status->generation >= config_.cluster.generation &&
                      (status->ready || passed_over_.size() >= kMostDetours);
  return !is_fit && passed_over_.insert(node()).second;
}

Error ClusterLink::Explained(Error error) const {
  if (error.code == ErrorCode::kNotCaughtUp) return error;
  for (const etcd::MemberAddress& member : config_.cluster.etcd) {
    const Deadline deadline = After(kFirstSilence);
    Result<ClientConnection> opened =
        ClientConnection::Open(member.node, config_.cluster.address(member.node), config_.credentials, deadline);
    const Result<NodeStatus> status = opened ? opened->Probe(deadline) : std::unexpected(opened.error());
    if (status && status->ready) break;
    if (status && !status->waiting.empty()) return {error.kind, "the cluster cannot tell: " + status->waiting};
  }
  return error;
}

Result<> ClusterLink::MoveOn(const Error& error, std::optional<Deadline>& give_up) {
  Switch();
  if (stop_.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
  if (lost_ || !ever_connected_ || (give_up && Passed(*give_up))) {
    if (!lost_) lost_ = ever_connected_ ? Explained(error) : error;
    return std::unexpected(*lost_);
  }
  if (give_up) std::this_thread::sleep_for(kRetryPause);
  if (!give_up) give_up = After(scale_(patience_));
  return {};
}

}  // namespace tine
