#include "net/handshake.h"

namespace tine {
namespace {

constexpr std::size_t kMostHelloBytes = 4096;

class Handshaker : public std::enable_shared_from_this<Handshaker> {
 public:
  Handshaker(EventLoop& loop, const TransportOptions& options, std::unique_ptr<TlsStream> stream,
             std::optional<Channel> channel, std::function<bool(const TlsStream&)> bans,
             std::function<void(Result<Connection>)> done, std::function<void()> on_silence)
      : options_(options),
        stream_(std::move(stream)),
        waiter_(std::in_place, loop, stream_->socket()),
        alarm_(loop),
        dialled_(channel.has_value()),
        channel_(channel.value_or(Channel{})),
        bans_(std::move(bans)),
        done_(std::move(done)),
        on_silence_(std::move(on_silence)) {}

  void Start() {
    Beat(0);
    Continue();
  }

 private:
  enum class Stage { kTls, kOpening, kHello, kGreeted };

  // Once TLS has said who the peer is.
  std::string_view greeting() const {
    return std::holds_alternative<NodeId>(stream_->peer()) ? options_.greeting : std::string_view();
  }

  std::string Dismissal() const {
    return std::holds_alternative<NodeId>(stream_->peer()) ? options_.greeting + " has removed you" : kRevokedGreeting;
  }

  void Beat(unsigned beats) {
    if (!stream_) return;
    if (beats - beats_told_ > options_.ScaledSilentBeats()) {
      if (!on_silence_ || !options_.IsWorthKeeping(stream_->socket(), beats))
        return Finish(Fail(ErrorKind::kUnavailable, "no answer in time"));
      beats_told_ = beats;
      on_silence_();
    }
    alarm_.Set(After(options_.beat), [self = shared_from_this(), beats] { self->Beat(beats + 1); });
  }

  void Continue() {
    if (!stream_) return;
    const Result<bool> flushed = Advance();
    const auto again = [self = shared_from_this()] { self->Continue(); };
    if (!flushed) return Finish(std::unexpected(flushed.error()));
    if (!*flushed) return waiter_->WhenWritable(again);
    if (stage_ != Stage::kGreeted) return waiter_->WhenReadable(again);
    Finish({});
  }

  // Goes as far as the bytes that have come allow. Returns whether all that it wrote was sent.
  Result<bool> Advance() {
    if (stage_ == Stage::kTls && TRY(stream_->Handshake())) stage_ = Stage::kOpening;
    if (stage_ == Stage::kOpening) TRY(Open());
    while (stage_ == Stage::kHello) {
      const std::size_t size = TRY(stream_->Read(reader_.Space()));
      if (size == 0) break;
      if (reader_.is_too_large()) return Fail(ErrorKind::kBadInput, "its hello is too long");
      if (const std::optional<WireFrame> hello = TRY(reader_.Filled(size))) {
        TRY(stream_->Flush());  // Our own, so that the other side too can say what is wrong.
        if (dialled_ && CheckHello(*hello, Dismissal(), levels_))
          return Fail(ErrorKind::kAbort, "it says that this node has been removed");
        TRY(CheckHello(*hello, greeting(), levels_));
        if (!dialled_) channel_ = hello->channel;
        stage_ = Stage::kGreeted;
      }
    }
    return stream_->Flush();
  }

  // The side that dialled speaks first. No frame starts with a letter, and every request of HTTP does.
  Result<> Open() {
    if (!dialled_) {
      const std::optional<std::uint8_t> first = TRY(stream_->Peek());
      if (!first) return {};
      is_http_ = std::isupper(*first) != 0;
    }
    stage_ = is_http_ ? Stage::kGreeted : Stage::kHello;
    if (is_http_) return {};
    const WireFrame hello = Hello(channel_, bans_(*stream_) ? Dismissal() : greeting(), levels_);
    TRY(stream_->Write(hello.header()));
    return stream_->Write(hello.body);
  }

  void Finish(const Result<>& outcome) {
    waiter_.reset();
    alarm_.Cancel();
    std::unique_ptr<TlsStream> stream = std::move(stream_);
    if (!outcome) return done_(std::unexpected(outcome.error()));
    done_(Connection{std::move(stream), channel_, is_http_});
  }

  const TransportOptions& options_;
  const LevelRange levels_ = options_.levels();
  std::unique_ptr<TlsStream> stream_;  // Gone once finished.
  std::optional<SocketWaiter> waiter_;
  Alarm alarm_;
  const bool dialled_;
  Channel channel_;
  const std::function<bool(const TlsStream&)> bans_;
  std::function<void(Result<Connection>)> done_;
  const std::function<void()> on_silence_;
  unsigned beats_told_ = 0;
  Stage stage_ = Stage::kTls;
  bool is_http_ = false;
  FrameReader reader_{kMostHelloBytes};
};

}  // namespace

void Handshake(EventLoop& loop, const TransportOptions& options, std::unique_ptr<TlsStream> stream,
               std::optional<Channel> channel, std::function<bool(const TlsStream&)> bans,
               std::function<void(Result<Connection>)> done, std::function<void()> on_silence) {
  loop.Post(
      [handshaker = std::make_shared<Handshaker>(loop, options, std::move(stream), channel, std::move(bans),
                                                 std::move(done), std::move(on_silence))] { handshaker->Start(); });
}

}  // namespace tine
