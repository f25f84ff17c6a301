#include "net/tls_stream.h"

#include <openssl/err.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "base/check.h"
#include "net/openssl.h"

namespace tine {
namespace {

constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t kReadAheadBytes = 96 << 10;
// A chain of ours has two certificates. Parsed, one takes several times its size.
constexpr long kMostChainBytes = 8 << 10;

bool IsRejectionOfOurCertificate(int reason) {
  return reason == SSL_R_TLSV1_ALERT_UNKNOWN_CA || reason == SSL_R_SSLV3_ALERT_BAD_CERTIFICATE ||
         reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR || reason == SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE;
}

TlsStream& StreamOf(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

}  // namespace

TlsStream::TlsStream(Fd socket, const Credentials& credentials, std::optional<NodeId> server, Traffic* traffic)
    : socket_(std::move(socket)), ssl_(SSL_new(credentials.context())), server_(server), traffic_(traffic) {
  static BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tine");
    BIO_meth_set_read_ex(method, OnBioRead);
    BIO_meth_set_write_ex(method, OnBioWrite);
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  CHECK(ssl_ && bio);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_max_cert_list(ssl_, kMostChainBytes);
  server ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

TlsStream::~TlsStream() { SSL_free(ssl_); }

int TlsStream::OnBioRead(BIO* bio, char* data, std::size_t size, std::size_t* done) {
  TlsStream& stream = StreamOf(bio);
  BIO_clear_retry_flags(bio);
  const ssize_t received = recv(stream.socket(), data, size, 0);
  if (received <= 0) {
    stream.read_errno_ = received < 0 ? errno : 0;
    if (stream.read_errno_ == EAGAIN) BIO_set_retry_read(bio);
    return 0;
  }
  if (stream.traffic_) stream.traffic_->bytes_received += received;
  *done = received;
  return 1;
}

int TlsStream::OnBioWrite(BIO* bio, const char* data, std::size_t size, std::size_t* done) {
  Append(StreamOf(bio).sealed_, AsBytes({data, size}));
  *done = size;
  return 1;
}

Result<bool> TlsStream::Handshake() {
  ERR_clear_error();
  if (const int returned = SSL_do_handshake(ssl_); returned != 1) {
    TRY(ExpectOnlyWaiting(returned));
    return false;
  }
  std::optional<Identity> peer = IdentityOf(SSL_get0_peer_certificate(ssl_));
  if (!peer) return Fail(ErrorKind::kBadInput, "its credential names no node or user");
  if (server_ && *peer != Identity(*server_)) {
    return Fail(ErrorKind::kUnavailable, "{} answered in its place; check cluster.toml", CommonName(*peer));
  }
  peer_ = *std::move(peer);
  if (const auto* name = std::get_if<std::string>(&peer_)) user_ = UserOf(SSL_get0_peer_certificate(ssl_), *name);
  // Not for users, who may keep thousands of connections with half a record in each.
  if (std::holds_alternative<NodeId>(peer_)) SSL_set_default_read_buffer_len(ssl_, kReadAheadBytes);
  return true;
}

Result<std::size_t> TlsStream::Read(MutableByteView into) {
  std::size_t size = 0;
  const int returned = SSL_read_ex(ssl_, into.data(), into.size(), &size);
  if (returned != 1) TRY(ExpectOnlyWaiting(returned));
  return size;
}

Result<std::optional<std::uint8_t>> TlsStream::Peek() {
  std::uint8_t byte = 0;
  const int returned = SSL_peek(ssl_, &byte, 1);
  if (returned == 1) return byte;
  TRY(ExpectOnlyWaiting(returned));
  return std::nullopt;
}

Result<> TlsStream::Write(ByteView bytes) {
  if (!plain_.empty() || bytes.size() < kRecordBytes) {
    const std::size_t taken = std::min(bytes.size(), kRecordBytes - plain_.size());
    Append(plain_, bytes.first(taken));
    bytes = bytes.subspan(taken);
    if (plain_.size() < kRecordBytes) return {};
    TRY(Seal(plain_));
  }
  const std::size_t whole = bytes.size() - bytes.size() % kRecordBytes;
  plain_.assign(bytes.begin() + whole, bytes.end());
  return Seal(bytes.first(whole));
}

Result<> TlsStream::Seal(ByteView bytes) {
  std::size_t size = 0;
  if (bytes.empty() || SSL_write_ex(ssl_, bytes.data(), bytes.size(), &size) == 1) return {};
  return Fail(ErrorKind::kUnavailable, "{}", TakeOpenSslError());
}

Result<bool> TlsStream::Flush() {
  TRY(Seal(plain_));
  plain_.clear();
  while (sealed_sent_ < sealed_.size()) {
    const ssize_t sent = send(socket(), &sealed_[sealed_sent_], sealed_.size() - sealed_sent_, MSG_NOSIGNAL);
    if (sent < 0 && errno == EAGAIN) return false;
    if (sent < 0) return Fail(ErrorKind::kUnavailable, "{}", std::strerror(errno));
    if (traffic_) traffic_->bytes_sent += sent;
    sealed_sent_ += sent;
  }
  sealed_.clear();
  sealed_sent_ = 0;
  return true;
}

void TlsStream::Shrink() {
  if (unsent_bytes() != 0) return;
  plain_.shrink_to_fit();
  sealed_.shrink_to_fit();
}

Result<> TlsStream::ExpectOnlyWaiting(int returned) {
  const int kind = SSL_get_error(ssl_, returned);
  if (kind == SSL_ERROR_WANT_READ) return {};
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const std::string detail = TakeOpenSslError();
  if (kind != SSL_ERROR_SSL || reason == SSL_R_UNEXPECTED_EOF_WHILE_READING) {
    const bool has_errno = read_errno_ != 0 && read_errno_ != EAGAIN;
    return Fail(ErrorKind::kUnavailable, "{}", has_errno ? std::strerror(read_errno_) : "the connection was closed");
  }
  plain_.clear();
  std::ignore = Flush();  // The alert, so that the other side can say why too.
  if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED) {
    return Fail(ErrorKind::kBadInput, "its credential and ours are from different clusters");
  }
  if (IsRejectionOfOurCertificate(reason)) {
    return Fail(ErrorKind::kBadInput, "it rejected our credential; use one that this cluster issued");
  }
  return Fail(ErrorKind::kUnavailable, "TLS failed: {}", detail);
}

}  // namespace tine
