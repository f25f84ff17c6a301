#pragma once

#include <deque>
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/sockets/address.h"

namespace tine::kernel {

// A socket with a path, or TCP or UDP on loopback. What is sent arrives at once.
class Socket : public File, public std::enable_shared_from_this<Socket> {
 public:
  using Pointer = std::shared_ptr<Socket>;

  // What comes with the bytes of a message.
  struct Envelope {
    std::optional<SocketAddress> address;
    std::vector<FilePointer> files;
    bool is_truncated = false;
  };

  Socket(int family, int type, int flags);
  ~Socket() override;
  static void Join(const Pointer& first, const Pointer& second);

  int family() const { return family_; }
  int type() const { return type_; }
  const SocketAddress& name() const { return name_; }
  const SocketAddress& peer_name() const { return peer_name_; }
  // ENOTCONN unless it is connected now.
  Result<SocketAddress> PeerName() const;
  bool is_listening() const { return is_listening_; }
  int peer_process() const { return peer_process_; }
  int TakeError() { return std::exchange(error_, 0); }

  // In naming.cc. The last two give EAGAIN rather than wait.
  Result<> Bind(SocketAddress address);
  Result<> Listen(int backlog);
  Result<> Connect(const SocketAddress& address);
  Result<Pointer> Accept();
  // Whether Connect would now not give EAGAIN.
  bool CanConnect() const { return awaited_.expired() || awaited_.lock()->has_room_for_caller(); }
  void Disconnect();

  // These too. `flags` are as for send and recv.
  CallResult Send(Buffers& from, int flags, Envelope& envelope);
  CallResult Receive(Buffers& to, int flags, Envelope& envelope);
  Result<> Shutdown(int how);

  Kind kind() const override { return Kind::kSocket; }
  CallResult Read(Buffers& to, Offset offset) override;
  CallResult Write(Buffers& from, Offset offset) override;
  Nanoseconds Patience(std::uint32_t event) const override { return event == POLLIN ? receive_timeout : send_timeout; }
  CallResult Control(std::uint32_t request, Address argument) override;
  std::uint32_t Events() const override;
  std::uint64_t Wakeups(std::uint32_t events) const override { return wakeups_.For(events); }

  Nanoseconds receive_timeout = kNever, send_timeout = kNever;
  std::map<std::pair<int, int>, std::string> options;  // As they were set, by level and name.

 private:
  static constexpr std::size_t kMostPackets = 1 << 16;

  struct Packet {
    std::string bytes;
    std::size_t taken = 0;
    Envelope envelope;
  };

  bool is_local() const { return family_ == AF_UNIX; }
  bool is_tcp() const { return !is_local() && type_ == SOCK_STREAM; }
  bool has_option(int level, int option) const;
  bool has_room_for_caller() const { return !is_local() || callers_.size() <= backlog_; }
  // Its SO_SNDBUF or SO_RCVBUF, if that was set.
  std::optional<std::size_t> BufferBytes(int option) const;
  std::size_t MostInputBytes() const;
  bool is_full() const { return input_bytes_ >= MostInputBytes() || input_.size() >= kMostPackets; }
  bool AbortsOnClose() const;  // It is to linger for no time.

  bool Covers(const SocketAddress& address) const;
  bool Clashes(const SocketAddress& address) const;
  Result<> BindLocal(SocketAddress address);
  Result<> BindIfUnnamed();
  Result<Pointer> Find(const SocketAddress& address) const;
  Result<SocketAddress> Route(const SocketAddress& address);
  Result<> Call(const Pointer& listener, const SocketAddress& address);

  CallResult SendDatagram(Buffers& from, Envelope& envelope);
  CallResult SendInConnection(Buffers& from, Envelope& envelope);
  void Deliver(std::string bytes, Envelope envelope);
  CallResult TakePackets(Buffers& to, int flags, Envelope& envelope);
  void Reset(int error);

  const int family_;
  const int type_;
  SocketAddress name_;
  bool is_named_ = false;
  bool holds_name_ = false;  // One that was accepted only has its listener's.

  bool is_listening_ = false;
  std::size_t backlog_ = 0;
  std::deque<Pointer> callers_;
  std::weak_ptr<Socket> awaited_;

  bool is_connected_ = false;
  bool is_connecting_ = false;  // It has said EINPROGRESS, and connect has not been called again.
  bool is_reset_ = false;
  std::weak_ptr<Socket> peer_;
  SocketAddress peer_name_;
  int process_ = 0, peer_process_ = 0;
  bool has_no_more_input_ = false, has_no_more_output_ = false;
  int error_ = 0;

  std::deque<Packet> input_;
  std::size_t input_bytes_ = 0;
  WakeupCounts wakeups_;
};

// In order of creation.
std::vector<Socket*>& AllSockets();

}  // namespace tine::kernel
