#include "net/rpc.h"

#include <cstring>
#include <future>
#include <random>

namespace tine {
namespace {

enum class Kind : std::uint8_t { kRequest, kReply, kInquiry, kNotServing };

// Each message ends in a word: the call's id, times four, plus its kind. At the end, so that the body need not move.
Bytes Tagged(Bytes body, std::uint64_t id, Kind kind) {
  const std::uint64_t tag = id << 2 | std::to_underlying(kind);
  body.reserve(body.size() + sizeof tag);
  Append(body, {reinterpret_cast<const std::uint8_t*>(&tag), sizeof tag});
  return body;
}

std::unexpected<Error> Cancelled() { return Fail(ErrorKind::kCancelled, "the node is stopping"); }

}  // namespace

// The requests that have come, and whose replies have not been sent.
struct Rpc::Serving {
  std::mutex mutex;
  std::set<std::pair<NodeId, std::uint64_t>> calls;
};

Rpc::Rpc(Transport& transport, Channel channel, Handler handler, std::chrono::milliseconds inquiry_period)
    : transport_(transport),
      channel_(channel),
      handler_(std::move(handler)),
      inquiry_period_(inquiry_period),
      serving_(std::make_shared<Serving>()),
      next_id_(std::uint64_t{std::random_device()()} << 29),
      timer_([this] { ExpireCalls(); }) {
  transport_.Listen(channel_, std::bind_front(&Rpc::OnMessage, this));
  transport_.OnLoss(std::bind_front(&Rpc::FailCallsTo, this));
}

Rpc::~Rpc() { Cancel(); }

void Rpc::Call(NodeId to, Bytes request, Deadline deadline, Callback done) {
  std::unique_lock lock(mutex_);
  if (cancelled_) {
    lock.unlock();
    return done(Cancelled());
  }
  const CallId id{next_id_++};
  const Deadline next_look = std::min(deadline, After(inquiry_period_));
  pending_.emplace(id, Pending{to, deadline, next_look, std::move(done)});
  by_next_look_.emplace(next_look, id);
  if (next_look < next_wake_) wake_.notify_one();
  lock.unlock();
  transport_.Send(to, channel_, Tagged(std::move(request), std::to_underlying(id), Kind::kRequest));
}

Result<Bytes> Rpc::Call(NodeId to, Bytes request, Deadline deadline) {
  const auto reply = std::make_shared<std::promise<Result<Bytes>>>();
  std::future<Result<Bytes>> future = reply->get_future();
  Call(to, std::move(request), deadline, [reply](Result<Bytes> bytes) { reply->set_value(std::move(bytes)); });
  return future.get();
}

void Rpc::Cancel() {
  std::unique_lock lock(mutex_);
  cancelled_ = true;
  by_next_look_.clear();
  const std::map<CallId, Pending> calls = std::exchange(pending_, {});
  wake_.notify_one();
  lock.unlock();
  for (const auto& [id, call] : calls) call.done(Cancelled());
}

void Rpc::OnMessage(NodeId from, Bytes message) {
  std::uint64_t tag = 0;
  if (message.size() < sizeof tag) return;
  std::memcpy(&tag, &message[message.size() - sizeof tag], sizeof tag);
  message.resize(message.size() - sizeof tag);
  const std::uint64_t id = tag >> 2;
  const auto kind = static_cast<Kind>(tag % 4);

  if (kind == Kind::kRequest) {
    const auto forget = [serving = serving_, from, id](void* /*unused*/) {
      const std::lock_guard lock(serving->mutex);
      serving->calls.erase({from, id});
    };
    if (const std::lock_guard lock(serving_->mutex); !serving_->calls.emplace(from, id).second) return;
    const std::shared_ptr<void> if_dropped(nullptr, forget);
    return handler_(from, std::move(message),
                    [&transport = transport_, channel = channel_, from, id, forget, if_dropped](Bytes reply) {
                      transport.Send(from, channel, Tagged(std::move(reply), id, Kind::kReply));
                      forget(nullptr);  // Only now, so that no denial overtakes the reply.
                    });
  }
  if (kind == Kind::kInquiry) {
    if (const std::lock_guard lock(serving_->mutex); serving_->calls.contains({from, id})) return;
    return transport_.Send(from, channel_, Tagged({}, id, Kind::kNotServing));
  }
  std::unique_lock lock(mutex_);
  const auto call = pending_.find(CallId{id});
  if (call == pending_.end() || call->second.to != from) return;
  const Callback done = TakeLocked(call->first);
  lock.unlock();
  if (kind == Kind::kReply) return done(std::move(message));
  done(Fail(ErrorKind::kUnavailable, "a message to or from {} was lost", ToString(from)));
}

void Rpc::FailCallsTo(NodeId peer) {
  std::vector<Callback> failed;
  std::unique_lock lock(mutex_);
  for (auto next = pending_.begin(); next != pending_.end();) {
    const auto& [id, call] = *next++;
    if (call.to == peer) failed.push_back(TakeLocked(id));
  }
  lock.unlock();
  for (const Callback& done : failed) done(Fail(ErrorKind::kUnavailable, "lost the connection to {}", ToString(peer)));
}

void Rpc::ExpireCalls() {
  std::unique_lock lock(mutex_);
  while (!cancelled_) {
    next_wake_ = by_next_look_.empty() ? Deadline::max() : by_next_look_.begin()->first;
    if (!Passed(next_wake_)) {
      wake_.wait_until(lock, next_wake_);
      continue;
    }
    const CallId id = by_next_look_.begin()->second;
    Pending& call = pending_.at(id);
    const NodeId to = call.to;
    if (!Passed(call.deadline)) {
      by_next_look_.erase(by_next_look_.begin());
      call.next_look = std::min(call.deadline, After(inquiry_period_));
      by_next_look_.emplace(call.next_look, id);
      lock.unlock();
      transport_.Send(to, channel_, Tagged({}, std::to_underlying(id), Kind::kInquiry));
      lock.lock();
      continue;
    }
    const Callback done = TakeLocked(id);
    lock.unlock();
    done(Fail(ErrorKind::kUnavailable, "{} did not answer in time", ToString(to)));
    lock.lock();
  }
}

Rpc::Callback Rpc::TakeLocked(CallId id) {
  Pending call = std::move(pending_.extract(id).mapped());
  by_next_look_.erase({call.next_look, id});
  return std::move(call.done);
}

}  // namespace tine
