#include "cluster/etcd/member_stream.h"

#include <openssl/err.h>
#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "base/check.h"
#include "net/blocking_stream.h"
#include "net/openssl.h"
#include "net/socket.h"

namespace tine::etcd {
namespace {

class OwnStream final : public MemberStream {
 public:
  explicit OwnStream(std::unique_ptr<BlockingStream> stream) : stream_(std::move(stream)) {}

  void Limit(std::chrono::milliseconds patience) override { stream_->Limit(Deadline::max(), patience); }
  Result<> Handshake() override { return stream_->Handshake(); }
  Result<std::size_t> Read(MutableByteView into) override { return stream_->Read(into); }
  Result<> Write(ByteView bytes) override { return stream_->Write(bytes); }
  bool Quiet() const override { return stream_->Quiet(); }
  int socket() const override { return stream_->socket(); }
  void Interrupt() override { stream_->Interrupt(); }

 private:
  const std::unique_ptr<BlockingStream> stream_;
};

using SslPtr = OpenSslPtr<SSL, SSL_free>;

// The files are read for each connection, so the site can renew them under a running node.
Result<SslPtr> NewSession(const SiteEtcd& site, const std::string& host) {
  const auto unusable = [](const std::string& file) {
    return Fail(ErrorKind::kBadInput, "cannot use {}: {}", file, TakeOpenSslError());
  };
  const OpenSslPtr<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_client_method()));
  CHECK(context);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (site.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), site.ca_file.c_str()) != 1) {
    return unusable(site.ca_file);
  }
  if (!site.cert_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context.get(), site.cert_file.c_str()) != 1) return unusable(site.cert_file);
    if (SSL_CTX_use_PrivateKey_file(context.get(), site.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
      return unusable(site.key_file);
    }
  }
  SslPtr session(SSL_new(context.get()));
  CHECK(session);
  // It takes an IP address too.
  if (SSL_set1_host(session.get(), host.c_str()) != 1) return unusable(host);
  if (!IsIpAddress(host)) SSL_set_tlsext_host_name(session.get(), host.c_str());
  return session;
}

// TCP, with TLS or without. Unlike ours, the site's certificates name hosts rather than nodes.
class SiteStream final : public MemberStream {
 public:
  SiteStream(Fd socket, SslPtr session) : socket_(std::move(socket)), session_(std::move(session)) {
    if (session_) SSL_set_fd(session_.get(), socket_.get());
  }

  void Limit(std::chrono::milliseconds patience) override { patience_ = patience; }

  Result<> Handshake() override {
    TRY(Await(POLLOUT));
    TRY(CheckConnected(socket_));
    if (session_) TRY(OverTls([&] { return SSL_connect(session_.get()); }));
    return {};
  }

  Result<std::size_t> Read(MutableByteView into) override {
    if (session_) return OverTls([&] { return SSL_read(session_.get(), into.data(), static_cast<int>(into.size())); });
    return InTheClear(POLLIN, [&] { return recv(socket_.get(), into.data(), into.size(), 0); });
  }

  Result<> Write(ByteView bytes) override {
    const auto with_tls = [&] { return SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())); };
    const auto without = [&] { return send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL); };
    while (!bytes.empty()) bytes = bytes.subspan(TRY(session_ ? OverTls(with_tls) : InTheClear(POLLOUT, without)));
    return {};
  }

  bool Quiet() const override {
    pollfd wanted{.fd = socket_.get(), .events = POLLIN};
    return poll(&wanted, 1, 0) == 0;
  }

  int socket() const override { return socket_.get(); }
  void Interrupt() override { shutdown(socket_.get(), SHUT_RDWR); }

 private:
  // These two repeat `call` until it has moved some bytes, and return how many.
  Result<std::size_t> InTheClear(short events, const auto& call) {
    while (true) {
      const ssize_t moved = call();
      if (moved > 0) return moved;
      if (moved == 0) return Fail(ErrorKind::kUnavailable, "the connection was closed");
      if (errno != EAGAIN) return Fail(ErrorKind::kUnavailable, "{}", std::strerror(errno));
      TRY(Await(events));
    }
  }

  Result<std::size_t> OverTls(const auto& call) {
    while (true) {
      ERR_clear_error();
      const int moved = call();
      if (moved > 0) return moved;
      const int kind = SSL_get_error(session_.get(), moved);
      if (const long verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
        return Fail(ErrorKind::kUnavailable, "its certificate is not trusted: {}",
                    X509_verify_cert_error_string(verdict));
      }
      if (kind == SSL_ERROR_SSL) return Fail(ErrorKind::kUnavailable, "TLS failed: {}", TakeOpenSslError());
      if (kind != SSL_ERROR_WANT_READ && kind != SSL_ERROR_WANT_WRITE) {
        return Fail(ErrorKind::kUnavailable, "the connection was closed");
      }
      TRY(Await(kind == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT));
    }
  }

  Result<> Await(short events) const {
    pollfd wanted{.fd = socket_.get(), .events = events};
    int ready = 0;
    do ready = poll(&wanted, 1, static_cast<int>(patience_.count()));
    while (ready < 0 && errno == EINTR);
    if (ready <= 0) return Fail(ErrorKind::kUnavailable, "no answer in time");
    return {};
  }

  const Fd socket_;
  const SslPtr session_;  // Null without TLS.
  std::chrono::milliseconds patience_{};
};

}  // namespace

Result<std::unique_ptr<MemberStream>> MemberStream::Dial(const MemberAddress& member, const Access& access) {
  if (const auto* credentials = std::get_if<Credentials>(&access)) {
    return std::make_unique<OwnStream>(TRY(BlockingStream::Dial(member.node, member.client, *credentials)));
  }
  const SiteEtcd& site = std::get<SiteEtcd>(access);
  SslPtr session;
  if (site.tls) session = TRY(NewSession(site, member.client.host));
  return std::make_unique<SiteStream>(TRY(BeginConnect(member.client)), std::move(session));
}

}  // namespace tine::etcd
