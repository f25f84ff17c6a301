#pragma once

#include <atomic>
#include <optional>

#include "base/fd.h"
#include "net/credentials.h"

struct bio_st;
struct ssl_st;

namespace tine {

struct Traffic {
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<std::uint64_t> bytes_received = 0;
};

// Mutual TLS over a non-blocking socket. It never waits: its owner does, for socket(). Small writes share a record, and
// many records share a system call. An error is final; it is kBadInput if either side rejected the other's credential.
class TlsStream {
 public:
  // With a `server` this is the client's end, and will talk to that node alone. Adds to `traffic`, if there is one.
  TlsStream(Fd socket, const Credentials& credentials, std::optional<NodeId> server, Traffic* traffic = nullptr);
  TlsStream(const TlsStream&) = delete;
  ~TlsStream();

  int socket() const { return socket_.get(); }

  // True once done. Until then: Flush, wait until the socket is readable, and call again.
  Result<bool> Handshake();
  const Identity& peer() const { return peer_; }
  const User& user() const { return user_; }  // Empty if the peer is a node.

  // How many bytes it filled; 0 if it must wait until the socket is readable.
  Result<std::size_t> Read(MutableByteView into);

  // The next byte, which is left to be read; nothing, if it must wait.
  Result<std::optional<std::uint8_t>> Peek();

  // Takes all of `bytes`, to be sent by Flush.
  Result<> Write(ByteView bytes);
  std::size_t unsent_bytes() const { return plain_.size() + sealed_.size() - sealed_sent_; }
  // True if all is sent; false if it must wait until the socket is writable.
  Result<bool> Flush();

  // Gives back the memory of its buffers, if they are empty.
  void Shrink();

 private:
  static int OnBioRead(bio_st* bio, char* data, std::size_t size, std::size_t* done);
  static int OnBioWrite(bio_st* bio, const char* data, std::size_t size, std::size_t* done);

  Result<> Seal(ByteView bytes);
  Result<> ExpectOnlyWaiting(int returned);

  Fd socket_;
  ssl_st* ssl_;
  std::optional<NodeId> server_;
  Traffic* traffic_;
  Identity peer_;
  User user_;
  int read_errno_ = 0;

  Bytes plain_;  // Less than one record.
  Bytes sealed_;
  std::size_t sealed_sent_ = 0;
};

}  // namespace tine
