#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "net/event_loop.h"
#include "net/frame.h"
#include "net/pacer.h"
#include "net/tls_stream.h"
#include "net/tls_transport.h"

namespace tine {

class Link;

// What all the links of a node share. The handlers run on the link's loop.
struct LinkContext {
  const TransportOptions& options;
  // A node's message, or a client's request or probe. A large request comes with the permit under which it was read.
  std::function<void(Link&, WireFrame, Pacer::Permit)> on_frame;
  std::function<void(Link&, const Result<>& how)> on_close;  // With an error if frames may have been lost.
  std::function<void(Link&)> on_silence;                     // A node owes an answer, but its link stays.
  std::function<void()> on_hoard;                            // A client's link has a Hoard. On any thread.
  Pacer replies;
  std::shared_ptr<Pacer> requests;  // A request may be worked on after the transport has gone.
  std::atomic<std::size_t> queued_bytes = 0;
};

// One connection to a node or a client, and the frames that wait to go out on it. It takes frames before it is
// connected. Its public functions are for any thread; the rest happens on its loop.
//
// Two nodes end a link without loss: each sends a goodbye as its last frame, and reads on until the other's.
class Link : public std::enable_shared_from_this<Link> {
 public:
  enum class Queued { kYes, kFull, kEnding };

  Link(LinkContext& context, EventLoop& loop, Identity peer, User user, bool bulk)
      : context_(context), loop_(loop), peer_(std::move(peer)), user_(std::move(user)), bulk_(bulk), alarm_(loop) {}

  const Identity& peer() const { return peer_; }
  const User& user() const { return user_; }  // Empty if the peer is a node.
  bool bulk() const { return bulk_; }
  bool ending() const;
  bool is_attached() const { return is_attached_; }

  // What a client makes the node keep for as long as it likes: a large reply that it has not read.
  struct Hoard {
    std::size_t bytes = 0;
    Deadline since;
  };
  Hoard hoard() const;
  // Hangs up, if there still is one. Returns its size.
  std::size_t DropHoard();
  // See ClientRequest::await_room.
  void AwaitRoom(std::size_t reply_bytes, std::function<void()> begin);

  void Attach(std::unique_ptr<TlsStream> stream);
  // Moves from `frame` only if it is queued.
  Queued Enqueue(WireFrame& frame);
  // Takes no more frames, and ends once those that it has are sent.
  void SayGoodbye();
  void Abort(Error error);
  // Only after its loop has stopped: closes the connection, and tells nobody.
  void Discard();

 private:
  bool to_node() const { return std::holds_alternative<NodeId>(peer_); }
  void PushLocked(WireFrame frame);
  void SetHoard(std::size_t bytes);

  void Read();
  void ReadWhenThereIsRoom();
  Result<> Receive(WireFrame frame);
  void Write();
  Result<bool> SendBatch();
  void Beat();
  bool OutlastSilence();
  void AwaitBeat();
  void CloseIfBothSaidGoodbye();
  void Close(const Result<>& how);

  LinkContext& context_;
  EventLoop& loop_;
  const Identity peer_;
  const User user_;
  const bool bulk_;
  std::atomic<bool> is_attached_ = false;

  mutable std::mutex mutex_;
  std::deque<WireFrame> queue_;
  std::size_t queued_bytes_ = 0;
  bool writing_ = true;  // Write is due to run, or will be when the link is attached.
  bool ending_ = false;
  Hoard hoard_;

  std::unique_ptr<TlsStream> stream_;  // Only while connected.
  std::optional<SocketWaiter> waiter_;
  Alarm alarm_;
  FrameReader reader_{to_node() ? kMaxMessageBytes : context_.options.max_request_bytes};
  std::optional<WireFrame> outgoing_;  // Taken from the queue, and sealed up to `outgoing_sealed_`.
  std::size_t outgoing_sealed_ = 0;
  bool closed_ = false;
  bool said_goodbye_ = false;
  bool heard_goodbye_ = false;

  bool serving_ = false;           // The socket has yet to take all of the reply to a client's request.
  bool has_sealed_reply_ = false;  // What is left of that is in `stream_`.
  bool owes_answer_ = false;       // We have received something, and sent nothing since.
  bool awaits_answer_ = false;     // The other way round.
  Pacer::Permit permit_;           // Until the reply has been sent, or has stood still for a second.
  Pacer::Permit request_permit_;   // While a large one is being read.
  bool awaits_request_permit_ = false;
  unsigned beats_without_progress_ = 0;
  unsigned silent_beats_ = 0;
  unsigned silent_beats_told_ = 0;  // Of those, how many there had been at the last `on_silence`.
  unsigned idle_beats_ = 0;
};

}  // namespace tine
