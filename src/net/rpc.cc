#include "net/rpc.h"

#include <cstring>
#include <future>
#include <random>

namespace tine {
namespace {

// Each message ends in a word: the call's id, doubled, plus one in a reply. At the end, so that the body need not move.
Bytes Tagged(Bytes body, std::uint64_t id, bool is_reply) {
  const std::uint64_t tag = id << 1 | is_reply;
  body.reserve(body.size() + sizeof tag);
  Append(body, {reinterpret_cast<const std::uint8_t*>(&tag), sizeof tag});
  return body;
}

std::unexpected<Error> Cancelled() { return Fail(ErrorKind::kCancelled, "the node is stopping"); }

}  // namespace

Rpc::Rpc(Transport& transport, Channel channel, Handler handler)
    : transport_(transport),
      channel_(channel),
      handler_(std::move(handler)),
      next_id_(std::uint64_t{std::random_device()()} << 30),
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
  pending_.emplace(id, Pending{to, deadline, std::move(done)});
  by_deadline_.emplace(deadline, id);
  if (deadline < next_wake_) wake_.notify_one();
  lock.unlock();
  transport_.Send(to, channel_, Tagged(std::move(request), std::to_underlying(id), false));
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
  by_deadline_.clear();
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
  const std::uint64_t id = tag >> 1;

  if (tag % 2 == 0) {
    return handler_(from, std::move(message), [&transport = transport_, channel = channel_, from, id](Bytes reply) {
      transport.Send(from, channel, Tagged(std::move(reply), id, true));
    });
  }
  std::unique_lock lock(mutex_);
  const auto call = pending_.find(CallId{id});
  if (call == pending_.end() || call->second.to != from) return;
  const Callback done = TakeLocked(call->first);
  lock.unlock();
  done(std::move(message));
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
    next_wake_ = by_deadline_.empty() ? Deadline::max() : by_deadline_.begin()->first;
    if (!Passed(next_wake_)) {
      wake_.wait_until(lock, next_wake_);
      continue;
    }
    const CallId id = by_deadline_.begin()->second;
    const NodeId to = pending_.at(id).to;
    const Callback done = TakeLocked(id);
    lock.unlock();
    done(Fail(ErrorKind::kUnavailable, "{} did not answer in time", ToString(to)));
    lock.lock();
  }
}

Rpc::Callback Rpc::TakeLocked(CallId id) {
  Pending call = std::move(pending_.extract(id).mapped());
  by_deadline_.erase({call.deadline, id});
  return std::move(call.done);
}

}  // namespace tine
