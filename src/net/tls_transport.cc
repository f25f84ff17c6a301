#include "net/tls_transport.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "base/check.h"
#include "base/codec.h"
#include "base/transient.h"
#include "net/blocking_stream.h"
#include "net/handshake.h"
#include "net/link.h"
#include "net/listener.h"
#include "net/lobby.h"
#include "net/resolver.h"
#include "net/socket.h"

namespace tine {
namespace {

// So that whoever answers each hint of a loss by sending again does not spin.
constexpr std::chrono::milliseconds kRedialPause{50};
constexpr std::size_t kFewConnections = 16;
constexpr std::size_t kLeastHoardBytes = 64 << 20;  // Sixteen of the largest replies with blobs.

// Strangers must leave most descriptors to the node.
Lobby::Limits LobbyLimits(const TransportOptions& options) {
  rlimit files{.rlim_cur = RLIM_INFINITY};
  getrlimit(RLIMIT_NOFILE, &files);
  const std::size_t waiting = std::clamp<std::size_t>(files.rlim_cur / 8, 64, 2048);
  return {waiting, std::min(options.max_handshakes, waiting), (options.silent_beats + 1) * options.beat};
}

Result<Fd> ConnectTo(const Result<HostPort>& address) { return BeginConnect(TRY(address)); }

// A connection that is closed as soon as it is made. It lives on one loop.
class TrialDial {
 public:
  using Done = std::function<void(Result<>)>;

  TrialDial(EventLoop& loop, Done done) : loop_(loop), done_(std::move(done)), alarm_(loop) {}

  static void Limit(const std::shared_ptr<TrialDial>& dial, Deadline deadline) {
    dial->alarm_.Set(deadline, [dial] { dial->End(Fail(ErrorKind::kUnavailable, "no answer in time")); });
  }

  static void Connect(const std::shared_ptr<TrialDial>& dial, const Result<HostPort>& address) {
    if (!dial->done_) return;
    Result<Fd> socket = ConnectTo(address);
    if (!socket) return dial->End(std::unexpected(socket.error()));
    dial->socket_ = *std::move(socket);
    dial->waiter_.emplace(dial->loop_, dial->socket_.get());
    dial->waiter_->WhenWritable([dial] { dial->End(CheckConnected(dial->socket_, ErrorKind::kNotFound)); });
  }

 private:
  void End(const Result<>& how) {
    alarm_.Cancel();
    waiter_.reset();
    if (done_) std::exchange(done_, nullptr)(how);
  }

  EventLoop& loop_;
  Done done_;
  Alarm alarm_;
  Fd socket_;
  std::optional<SocketWaiter> waiter_;
};

// Chooses a link for each message, makes links as they are needed, and hands what comes in to the handlers.
class LinkedTransport final : public TlsTransport {
 public:
  LinkedTransport(TransportOptions options, Credentials credentials, Fd listening_socket)
      : options_(std::move(options)), credentials_(std::move(credentials)), bulk_loops_(options_.bulk_threads) {
    listener_.emplace(dial_loop_, std::move(listening_socket), [this](Fd socket) { lobby_.Enter(std::move(socket)); });
  }
  ~LinkedTransport() override { Stop(); }

  NodeId self() const override { return std::get<NodeId>(credentials_.identity()); }
  TimeoutScale timeout_scale() const override { return options_.timeout_scale; }
  Contact ContactWith(NodeId node) override {
    const std::lock_guard lock(mutex_);
    Contact contact;
    if (const auto heard = heard_.find(node); heard != heard_.end()) contact.heard = heard->second;
    for (const bool bulk : {false, true}) {
      const auto route = routes_.find({node, bulk});
      contact.is_connecting |= route != routes_.end() && !route->second.link->is_attached();
    }
    return contact;
  }
  void Listen(Channel channel, Handler handler) override {
    CHECK(handlers_.emplace(channel, std::move(handler)).second);
  }
  void OnLoss(LossHandler handler) override { loss_handlers_.push_back(std::move(handler)); }
  void ServeClients(std::function<void(ClientRequest)> handler) override { client_handler_ = std::move(handler); }
  void ServeHttp(std::function<void(std::shared_ptr<BlockingStream>)> handler) override {
    http_handler_ = std::move(handler);
  }
  void ServeProbes(std::function<NodeStatus()> handler) override { probe_handler_ = std::move(handler); }

  void SetNodes(std::vector<HostPort> nodes, std::set<NodeId> banned) override {
    const std::lock_guard lock(mutex_);
    nodes_ = std::move(nodes);
    banned_ = std::move(banned);
    for (const std::shared_ptr<Link>& link : links_) {
      const NodeId* node = std::get_if<NodeId>(&link->peer());
      if (node && !IsKnownLocked(*node)) link->Abort({ErrorKind::kUnavailable, "it has been removed"});
    }
  }

  void SetTransients(std::map<NodeId, HostPort> transients) override {
    const std::lock_guard lock(mutex_);
    const std::map<NodeId, HostPort> before = std::exchange(transients_, std::move(transients));
    for (const std::shared_ptr<Link>& link : links_) {
      const NodeId* node = std::get_if<NodeId>(&link->peer());
      if (node && before.contains(*node) && !(IsKnownLocked(*node) && AddressLocked(*node) == before.at(*node))) {
        link->Abort({ErrorKind::kUnavailable, "it has left"});
      }
    }
  }

  void SetRevocations(Revocations revocations) override {
    const std::lock_guard lock(mutex_);
    revocations_ = std::move(revocations);
    for (const std::shared_ptr<Link>& link : links_) {
      if (IsRevoked(link->user(), revocations_)) link->Abort(CredentialRevoked().error());
    }
  }

  bool is_banned() const override { return is_banned_; }

  void Start() override {
    control_loop_.Start();
    for (EventLoop& loop : bulk_loops_) loop.Start();
    dial_loop_.Start();
  }

  void Stop() override {
    resolver_.Stop();
    dial_loop_.Stop();
    control_loop_.Stop();
    for (EventLoop& loop : bulk_loops_) loop.Stop();
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    listener_.reset();
    lobby_.Clear();
    routes_.clear();
    context_.replies.Clear();
    context_.requests->Clear();
    for (const auto& link : std::exchange(links_, {})) link->Discard();
  }

  void Send(NodeId to, Channel channel, Bytes message) override {
    WireFrame frame{FrameKind::kMessage, channel, std::move(message)};
    if (to != self()) frame.Seal();  // It reads every byte, so not under the lock.
    const std::lock_guard lock(mutex_);
    if (stopped_) return;
    if (to == self()) {
      return LoopFor(IsBulk(channel), 0).Post([=, this, message = std::move(frame.body)]() mutable {
        Deliver(to, channel, std::move(message));
      });
    }
    ++messages_sent_;
    if (!IsKnownLocked(to) || EnqueueLocked(to, frame) != Link::Queued::kYes) {
      control_loop_.Post([this, to] { HintLoss(to); });
    }
  }

  // Not on the loop of the handshakes, where a queue would make sound nodes seem deaf.
  void TestDial(NodeId node, Deadline deadline, std::function<void(Result<>)> done) override {
    std::unique_lock lock(mutex_);
    if (stopped_) return;
    const std::optional address = IsKnownLocked(node) ? std::optional(AddressLocked(node)) : std::nullopt;
    lock.unlock();
    if (node == self()) return done({});
    if (!address) return done(Fail(ErrorKind::kUnavailable, "{} is not in the cluster", ToString(node)));
    control_loop_.Post([=, this] {
      const auto dial = std::make_shared<TrialDial>(control_loop_, done);
      TrialDial::Limit(dial, deadline);
      resolver_.Resolve(*address, [this, weak = std::weak_ptr(dial)](const Result<HostPort>& numeric) {
        control_loop_.Post([=] {
          if (const auto waiting = weak.lock()) TrialDial::Connect(waiting, numeric);
        });
      });
    });
  }

 private:
  using RouteKey = std::pair<NodeId, bool>;  // The peer, and whether for bulk.
  struct RequestRoom {
    std::shared_ptr<Pacer> pacer;
    Pacer::Permit permit;
  };
  struct Route {
    std::shared_ptr<Link> link;
    Deadline made;
    std::uint64_t last_use = 0;
  };

  bool IsKnownLocked(NodeId node) const {
    return std::to_underlying(node) < nodes_.size() ? !banned_.contains(node) : transients_.contains(node);
  }
  const HostPort& AddressLocked(NodeId known) const {
    return std::to_underlying(known) < nodes_.size() ? nodes_[std::to_underlying(known)] : transients_.at(known);
  }
  bool Bans(NodeId node) {
    const std::lock_guard lock(mutex_);
    return banned_.contains(node);
  }
  bool BansPeerOf(const TlsStream& stream) {
    if (const NodeId* node = std::get_if<NodeId>(&stream.peer())) return Bans(*node);
    const std::lock_guard lock(mutex_);
    return IsRevoked(stream.user(), revocations_);
  }
  EventLoop& LoopFor(bool bulk, std::size_t turn) {
    return bulk ? bulk_loops_[turn % bulk_loops_.size()] : control_loop_;
  }

  Link::Queued EnqueueLocked(NodeId to, WireFrame& frame) {
    const RouteKey key(to, IsBulk(frame.channel));
    if (const auto route = routes_.find(key); route != routes_.end()) {
      route->second.last_use = ++uses_;
      if (const auto queued = route->second.link->Enqueue(frame); queued != Link::Queued::kEnding) return queued;
    }
    const std::shared_ptr<Link> link = NewLinkLocked(to, key.second);
    RouteLocked(key, link);
    const Link::Queued queued = link->Enqueue(frame);
    dial_loop_.Post([this, link, address = AddressLocked(to), channel = frame.channel, when = redial_after_[to]] {
      const auto alarm = std::make_shared<Alarm>(dial_loop_);
      alarm->Set(when, [this, alarm, link, address, channel] {
        resolver_.Resolve(address, [=, this](const Result<HostPort>& numeric) {
          dial_loop_.Post([=, this] { Dial(link, numeric, channel); });
        });
      });
    });
    return queued;
  }

  std::shared_ptr<Link> NewLinkLocked(Identity peer, bool bulk, User user = {}) {
    bulk_links_made_ += bulk;
    EventLoop& loop = LoopFor(bulk, bulk_links_made_);
    return *links_.insert(std::make_shared<Link>(context_, loop, std::move(peer), std::move(user), bulk)).first;
  }

  void RouteLocked(const RouteKey& key, std::shared_ptr<Link> link) {
    Route& route = routes_[key];
    if (route.link) route.link->SayGoodbye();
    route = {std::move(link), std::chrono::steady_clock::now(), ++uses_};
    if (routes_.size() <= options_.max_node_connections) return;
    const auto oldest = std::ranges::min_element(routes_, {}, [](const auto& entry) { return entry.second.last_use; });
    oldest->second.link->SayGoodbye();
    routes_.erase(oldest);
  }

  void Dial(const std::shared_ptr<Link>& link, const Result<HostPort>& address, Channel channel) {
    const NodeId node = std::get<NodeId>(link->peer());
    Result<Fd> socket = ConnectTo(address);
    if (!socket) return link->Abort(std::move(socket).error());
    Handshake(
        dial_loop_, options_, std::make_unique<TlsStream>(*std::move(socket), credentials_, node, &traffic_), channel,
        std::bind_front(&LinkedTransport::BansPeerOf, this),
        [this, link, node](Result<Connection> made) {
          if (!made && made.error().kind == ErrorKind::kAbort && !Bans(node) && !IsTransient(node)) is_banned_ = true;
          made ? link->Attach(std::move(made->stream)) : link->Abort(made.error());
        },
        [this, node] { HintLoss(node); });
  }

  void Greet(Fd socket, std::function<void()> leave) {
    Handshake(dial_loop_, options_,
              std::make_unique<TlsStream>(std::move(socket), credentials_, std::nullopt, &traffic_), std::nullopt,
              std::bind_front(&LinkedTransport::BansPeerOf, this),
              [this, leave = std::move(leave)](Result<Connection> made) {
                leave();
                if (made) return made->is_http ? AdmitHttp(std::move(made->stream)) : Admit(*std::move(made));
                spdlog::debug("turned a connection away: {}", made.error().message);
              });
  }

  void AdmitHttp(std::unique_ptr<TlsStream> stream) const {
    if (!http_handler_ || std::holds_alternative<NodeId>(stream->peer())) return;
    http_handler_(std::make_shared<BlockingStream>(std::move(stream)));
  }

  bool HasRoomLocked(const std::string& user) const {
    const std::size_t room = options_.max_client_connections - clients_.size();
    return room > options_.max_client_connections / 4 || (room > 0 && clients_.count(user) < kFewConnections);
  }

  void Admit(Connection connection) {
    const Identity peer = connection.stream->peer();
    const NodeId* node = std::get_if<NodeId>(&peer);
    const std::lock_guard lock(mutex_);
    if (node ? !IsKnownLocked(*node) : !HasRoomLocked(std::get<std::string>(peer))) return;
    const User& user = connection.stream->user();
    if (IsRevoked(user, revocations_)) return;
    const std::shared_ptr<Link> link = NewLinkLocked(peer, !node || IsBulk(connection.channel), user);
    link->Attach(std::move(connection.stream));
    if (!node) return void(clients_.insert(std::get<std::string>(peer)));

    // A peer dials because it has no link to us, so the one we have is dead; unless we both dialled at once.
    const RouteKey key(*node, link->bulk());
    const auto route = routes_.find(key);
    const std::chrono::milliseconds at_once = options_.timeout_scale(2 * options_.beat);
    if (route == routes_.end() || route->second.link->ending() || Passed(route->second.made + at_once)) {
      RouteLocked(key, link);
    }
  }

  void NoteMessageOn(Link& link) {
    const RouteKey key(std::get<NodeId>(link.peer()), link.bulk());
    const std::lock_guard lock(mutex_);
    heard_[key.first] = std::chrono::steady_clock::now();
    // Of two nodes that dialled at once, each sends on its own link. If ours has died, dialling again may be of no use.
    if (!stopped_ && !routes_.contains(key) && !link.ending()) RouteLocked(key, link.shared_from_this());
  }

  void OnFrame(Link& link, WireFrame frame, Pacer::Permit permit) {
    if (frame.kind == FrameKind::kMessage) {
      ++messages_received_;
      NoteMessageOn(link);
      return Deliver(std::get<NodeId>(link.peer()), frame.channel, std::move(frame.body));
    }
    const std::weak_ptr<Link> client = link.weak_from_this();
    // The permit lasts as long as the request is worked on, though its client may have gone.
    const auto room = std::make_shared<RequestRoom>(context_.requests, std::move(permit));
    const auto reply = [client, room](Bytes body) {
      room->permit.reset();
      WireFrame frame{.kind = FrameKind::kReply, .body = std::move(body)};
      if (const auto link = client.lock(); link && link->Enqueue(frame) == Link::Queued::kFull) {
        link->Abort({ErrorKind::kUnavailable, "no room for the reply"});
      }
    };
    const auto connected = [client] {
      const auto link = client.lock();
      return link && !link->ending();
    };
    if (frame.kind == FrameKind::kProbe) return reply(Encode(Status()));
    const auto await_room = [client](std::size_t reply_bytes, std::function<void()> begin) {
      if (const auto link = client.lock()) link->AwaitRoom(reply_bytes, std::move(begin));
    };
    client_handler_({link.user(), std::move(frame.body), reply, connected, await_room, frame.was_too_large});
  }

  std::size_t MostHoardBytes() const { return std::max(options_.max_queued_bytes, kLeastHoardBytes); }

  // Hangs up on the oldest hoards of whichever user has the most, until the rest fit. One alone always does.
  void LimitHoards() {
    std::map<std::string, std::multimap<Deadline, std::shared_ptr<Link>>> hoards;
    std::map<std::string, std::size_t> bytes_by_user;
    std::size_t bytes = 0;
    std::size_t count = 0;
    const std::lock_guard lock(mutex_);
    for (const std::shared_ptr<Link>& link : links_) {
      const Link::Hoard hoard = link->hoard();
      if (hoard.bytes == 0) continue;
      hoards[std::get<std::string>(link->peer())].emplace(hoard.since, link);
      bytes_by_user[std::get<std::string>(link->peer())] += hoard.bytes;
      bytes += hoard.bytes;
      ++count;
    }
    for (; bytes > MostHoardBytes() && count > 1; --count) {
      auto& [user, held] = *std::ranges::max_element(bytes_by_user, {}, [](const auto& one) { return one.second; });
      const std::size_t freed = std::min(held, hoards[user].extract(hoards[user].begin()).mapped()->DropHoard());
      bytes -= hoards[user].empty() ? held : freed;
      held = hoards[user].empty() ? 0 : held - freed;
    }
  }

  NodeStatus Status() override {
    NodeStatus status = probe_handler_();
    status.bytes_sent = traffic_.bytes_sent;
    status.bytes_received = traffic_.bytes_received;
    status.messages_received = messages_received_;
    const std::lock_guard lock(mutex_);
    status.messages_sent = messages_sent_;
    status.connections = links_.size() - clients_.size();
    return status;
  }

  void Deliver(NodeId from, Channel channel, Bytes message) const {
    if (const auto handler = handlers_.find(channel); handler != handlers_.end()) {
      handler->second(from, std::move(message));
    }
  }

  void OnClose(Link& link, const Result<>& how) {
    const NodeId* node = std::get_if<NodeId>(&link.peer());
    {
      const std::lock_guard lock(mutex_);
      links_.erase(link.shared_from_this());
      if (!node) return void(clients_.erase(clients_.find(std::get<std::string>(link.peer()))));
      const auto route = routes_.find({*node, link.bulk()});
      if (route != routes_.end() && route->second.link.get() == &link) routes_.erase(route);
      if (how) return;
      // A node that stays away is worth one line, not one for each attempt.
      Deadline& redial_after = redial_after_[*node];
      if (Passed(redial_after + options_.idle_beats * options_.beat) || redial_after == Deadline()) {
        spdlog::info("lost the connection to {}: {}", ToString(*node), how.error().message);
      }
      redial_after = After(kRedialPause);
    }
    HintLoss(*node);
  }

  void HintLoss(NodeId peer) const {
    for (const LossHandler& handler : loss_handlers_) handler(peer);
  }

  const TransportOptions options_;
  const Credentials credentials_;
  Traffic traffic_;
  std::atomic<std::uint64_t> messages_received_ = 0;
  std::atomic<bool> is_banned_ = false;
  LinkContext context_{options_,
                       std::bind_front(&LinkedTransport::OnFrame, this),
                       std::bind_front(&LinkedTransport::OnClose, this),
                       [this](Link& link) { HintLoss(std::get<NodeId>(link.peer())); },
                       std::bind_front(&LinkedTransport::LimitHoards, this),
                       Pacer(MostHoardBytes() / 2),
                       std::make_shared<Pacer>(options_.max_request_bytes_at_once)};

  std::map<Channel, Handler> handlers_;
  std::vector<LossHandler> loss_handlers_;
  std::function<void(ClientRequest)> client_handler_ = [](const ClientRequest& request) { request.reply({}); };
  std::function<void(std::shared_ptr<BlockingStream>)> http_handler_;
  std::function<NodeStatus()> probe_handler_ = [] { return NodeStatus(); };

  EventLoop control_loop_;
  std::vector<EventLoop> bulk_loops_;  // Clients are served here too.
  // Handshakes are slow, so they have a thread to themselves. What waits here may hold
  // links of the other loops, so it is destroyed first.
  EventLoop dial_loop_;
  Resolver resolver_{LookUpHost};
  std::optional<Listener> listener_;
  Lobby lobby_{dial_loop_, LobbyLimits(options_), std::bind_front(&LinkedTransport::Greet, this)};

  std::mutex mutex_;
  std::vector<HostPort> nodes_ = options_.nodes;
  std::set<NodeId> banned_;
  std::map<NodeId, HostPort> transients_;
  Revocations revocations_;
  std::set<std::shared_ptr<Link>> links_;
  std::map<RouteKey, Route> routes_;
  std::map<NodeId, Deadline> redial_after_;
  std::map<NodeId, Deadline> heard_;
  std::uint64_t uses_ = 0;
  std::uint64_t messages_sent_ = 0;
  std::size_t bulk_links_made_ = 0;
  std::multiset<std::string> clients_;  // The user of each connection.
  bool stopped_ = false;
};

}  // namespace

bool TransportOptions::IsWorthKeeping(int socket, unsigned beats) const {
  return beats <= idle_beats * timeout_scale.factor() && IsAcknowledged(socket);
}

Result<std::unique_ptr<TlsTransport>> TlsTransport::Open(TransportOptions options, Credentials credentials) {
  CHECK(std::holds_alternative<NodeId>(credentials.identity()) && options.bulk_threads > 0);
  Fd socket = TRY(ListenOn(options.listen));
  return std::make_unique<LinkedTransport>(std::move(options), std::move(credentials), std::move(socket));
}

}  // namespace tine
