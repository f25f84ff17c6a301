#include "net/link.h"

#include <algorithm>

namespace tine {
namespace {

// How much a link reads or writes before the others on its loop get a turn.
constexpr std::size_t kTurnBytes = 256 << 10;
// Each client may have a request or a reply of this size, uncounted.
constexpr std::size_t kMostSmallBytes = 8 << 10;

std::size_t QueuedSize(const WireFrame& frame) { return sizeof frame + frame.body.size(); }

// All links beat at the same moments, so that an idle node wakes once for them all.
Deadline NextBeat(std::chrono::milliseconds beat) {
  return Deadline((std::chrono::steady_clock::now().time_since_epoch() / beat + 1) * beat);
}

}  // namespace

bool Link::ending() const {
  const std::lock_guard lock(mutex_);
  return ending_;
}

Link::Hoard Link::hoard() const {
  const std::lock_guard lock(mutex_);
  return hoard_;
}

void Link::SetHoard(std::size_t bytes) {
  {
    const std::lock_guard lock(mutex_);
    if (ending_ || bytes <= kMostSmallBytes) return void(hoard_ = {});
    hoard_ = {bytes, hoard_.bytes == 0 ? After(std::chrono::seconds(0)) : hoard_.since};
  }
  context_.on_hoard();
}

std::size_t Link::DropHoard() {
  const std::lock_guard lock(mutex_);
  if (hoard_.bytes == 0) return 0;
  ending_ = true;
  Abort({ErrorKind::kUnavailable, "the node keeps too much for slow clients"});
  return std::exchange(hoard_, {}).bytes;
}

void Link::AwaitRoom(std::size_t reply_bytes, std::function<void()> begin) {
  const auto take = [self = shared_from_this(), this, begin = std::move(begin)](Pacer::Permit permit) {
    loop_.Post([self, this, begin, permit = std::move(permit)] {
      if (closed_) return;
      permit_ = permit;
      beats_without_progress_ = 0;
      begin();
    });
  };
  context_.replies.Await(std::get<std::string>(peer_), reply_bytes, take, this);
}

void Link::Attach(std::unique_ptr<TlsStream> stream) {
  is_attached_ = true;
  loop_.Post([self = shared_from_this(), this, stream = std::move(stream)]() mutable {
    if (closed_) return;
    stream_ = std::move(stream);
    waiter_.emplace(loop_, stream_->socket());
    AwaitBeat();
    Write();
    Read();
  });
}

Link::Queued Link::Enqueue(WireFrame& frame) {
  frame.Seal();
  if (frame.kind == FrameKind::kReply) SetHoard(frame.body.size());
  const std::lock_guard lock(mutex_);
  if (ending_) return Queued::kEnding;
  // An empty queue takes anything, so that a peer that has stalled cannot keep us from talking to the others.
  const bool full = queued_bytes_ + QueuedSize(frame) > context_.options.max_queued_bytes_per_connection ||
                    (bulk_ && context_.queued_bytes + QueuedSize(frame) > context_.options.max_queued_bytes);
  if ((full && !queue_.empty()) || frame.body.size() > kMaxMessageBytes) return Queued::kFull;
  PushLocked(std::move(frame));
  return Queued::kYes;
}

void Link::SayGoodbye() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(ending_, true)) PushLocked({FrameKind::kGoodbye});
}

void Link::Abort(Error error) {
  loop_.Post([self = shared_from_this(), error = std::move(error)] { self->Close(std::unexpected(error)); });
}

void Link::Discard() {
  closed_ = true;
  waiter_.reset();
  stream_.reset();
  alarm_.Cancel();
  outgoing_.reset();
  permit_.reset();
  request_permit_.reset();
  if (const auto* user = std::get_if<std::string>(&peer_)) {
    context_.replies.Withdraw(*user, this);
    context_.requests->Withdraw(*user, this);
  }
  const std::lock_guard lock(mutex_);
  ending_ = true;
  hoard_ = {};
  queue_.clear();
  context_.queued_bytes -= std::exchange(queued_bytes_, 0);
}

void Link::PushLocked(WireFrame frame) {
  queued_bytes_ += QueuedSize(frame);
  context_.queued_bytes += QueuedSize(frame);
  queue_.push_back(std::move(frame));
  if (!std::exchange(writing_, true)) loop_.Post([self = shared_from_this()] { self->Write(); });
}

void Link::Read() {
  const auto again = [self = shared_from_this()] { self->Read(); };
  for (std::size_t total = 0; !closed_ && !heard_goodbye_;) {
    if (total >= kTurnBytes) return loop_.Post(again);
    if (!to_node() && !request_permit_ && reader_.announced_bytes() > kMostSmallBytes) return ReadWhenThereIsRoom();
    const Result<std::size_t> size = stream_->Read(reader_.Space());
    if (!size) return Close(std::unexpected(size.error()));
    if (*size == 0) return waiter_->WhenReadable(again);
    total += *size;
    awaits_answer_ = false;
    silent_beats_ = 0;
    Result<std::optional<WireFrame>> frame = reader_.Filled(*size);
    if (!frame) return Close(std::unexpected(frame.error()));
    if (!*frame) continue;
    if (const Result<> received = Receive(**std::move(frame)); !received) return Close(received);
  }
}

void Link::ReadWhenThereIsRoom() {
  awaits_request_permit_ = true;
  const auto take = [self = shared_from_this(), this](Pacer::Permit permit) {
    loop_.Post([self, this, permit = std::move(permit)]() mutable {
      if (closed_) return;
      request_permit_ = std::move(permit);
      awaits_request_permit_ = false;
      Read();
    });
  };
  context_.requests->Await(std::get<std::string>(peer_), reader_.announced_bytes(), take, this);
}

Result<> Link::Receive(WireFrame frame) {
  Pacer::Permit permit = std::move(request_permit_);
  if (frame.kind == FrameKind::kAlive) return {};
  const bool is_request = frame.kind == FrameKind::kRequest || frame.kind == FrameKind::kProbe;
  const bool expected = to_node() ? frame.kind == FrameKind::kMessage || frame.kind == FrameKind::kGoodbye
                                  : is_request && !std::exchange(serving_, true);
  if (!expected) return Fail(ErrorKind::kBadInput, "it broke the protocol");
  if (frame.kind == FrameKind::kGoodbye) {
    heard_goodbye_ = true;
    SayGoodbye();
    CloseIfBothSaidGoodbye();
    return {};
  }
  owes_answer_ = true;
  idle_beats_ = 0;
  context_.on_frame(*this, std::move(frame), std::move(permit));
  return {};
}

void Link::Write() {
  if (closed_) return;
  if (heard_goodbye_) silent_beats_ = 0;  // It may send no more, so its reading is its only sign of life.
  if (outgoing_) beats_without_progress_ = 0;
  const auto again = [self = shared_from_this()] { self->Write(); };
  const Result<bool> flushed = SendBatch();
  if (!flushed) return Close(std::unexpected(flushed.error()));
  if (!*flushed) return waiter_->WhenWritable(again);
  if (std::exchange(has_sealed_reply_, false)) {
    SetHoard(0);
    permit_.reset();
    serving_ = false;
  }
  {
    const std::lock_guard lock(mutex_);
    writing_ = outgoing_ || !queue_.empty();
    if (writing_) return loop_.Post(again);
  }
  CloseIfBothSaidGoodbye();
}

// Returns whether the socket took it all.
Result<bool> Link::SendBatch() {
  if (stream_->unsent_bytes() != 0) return stream_->Flush();
  while (stream_->unsent_bytes() < kTurnBytes) {
    if (!outgoing_) {
      std::unique_lock lock(mutex_);
      if (queue_.empty()) break;
      outgoing_ = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= QueuedSize(*outgoing_);
      context_.queued_bytes -= QueuedSize(*outgoing_);
      lock.unlock();
      outgoing_sealed_ = 0;
      TRY(stream_->Write(outgoing_->header()));
    }
    const ByteView rest = ByteView(outgoing_->body).subspan(outgoing_sealed_);
    const ByteView part = rest.first(std::min(rest.size(), kTurnBytes));
    TRY(stream_->Write(part));
    outgoing_sealed_ += part.size();

    owes_answer_ = false;
    if (outgoing_->kind == FrameKind::kMessage) awaits_answer_ = true, idle_beats_ = 0;
    if (outgoing_->kind == FrameKind::kReply) has_sealed_reply_ = part.size() == rest.size();
    if (outgoing_->kind == FrameKind::kGoodbye) said_goodbye_ = true;
    if (part.size() == rest.size()) outgoing_.reset();
  }
  return stream_->Flush();
}

void Link::Beat() {
  if (closed_) return;
  const bool stalled = stream_->unsent_bytes() != 0;
  if (to_node()) {
    if (reader_.inside_frame()) idle_beats_ = 0;
    const bool waiting = awaits_answer_ || said_goodbye_ || stalled || reader_.inside_frame();
    silent_beats_ = waiting ? silent_beats_ + 1 : 0;
    if (!OutlastSilence()) return Close(Fail(ErrorKind::kUnavailable, "it fell silent"));
    if (++idle_beats_ > context_.options.idle_beats) SayGoodbye();
  }
  if (++beats_without_progress_ > 2) permit_.reset();
  if (!to_node() && reader_.inside_frame() && !awaits_request_permit_ &&
      ++silent_beats_ > 2 * context_.options.ScaledSilentBeats()) {
    return Close(Fail(ErrorKind::kUnavailable, "it fell silent in the middle of a request"));
  }
  if (!stalled && (owes_answer_ || serving_ || reader_.inside_frame())) {
    WireFrame alive{FrameKind::kAlive};
    Enqueue(alive);
  }
  stream_->Shrink();
  AwaitBeat();
}

bool Link::OutlastSilence() {
  if (silent_beats_ <= silent_beats_told_) silent_beats_told_ = 0;
  if (silent_beats_ - silent_beats_told_ <= context_.options.ScaledSilentBeats()) return true;
  if (!context_.options.IsWorthKeeping(stream_->socket(), silent_beats_)) return false;
  silent_beats_told_ = silent_beats_;
  context_.on_silence(*this);
  return true;
}

// A client has nobody else to tell it that this node is gone, and so must be able to judge sooner.
void Link::AwaitBeat() {
  alarm_.Set(NextBeat(context_.options.beat / (to_node() ? 1 : 2)), [self = shared_from_this()] { self->Beat(); });
}

void Link::CloseIfBothSaidGoodbye() {
  if (heard_goodbye_ && said_goodbye_ && stream_->unsent_bytes() == 0) Close({});
}

void Link::Close(const Result<>& how) {
  if (closed_) return;
  Discard();
  context_.on_close(*this, how);
}

}  // namespace tine
