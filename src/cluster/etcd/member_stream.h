#pragma once

#include <chrono>
#include <memory>
#include <variant>

#include "base/bytes.h"
#include "cluster/etcd/site_etcd.h"
#include "net/credentials.h"

namespace tine::etcd {

// How members are reached: ours with a node's credentials, or the site's as that says.
using Access = std::variant<Credentials, SiteEtcd>;

// The bytes to and from one member. Each call is as BlockingStream's.
class MemberStream {
 public:
  static Result<std::unique_ptr<MemberStream>> Dial(const MemberAddress& member, const Access& access);
  virtual ~MemberStream() = default;

  // Later calls fail when the member has done nothing for this long.
  virtual void Limit(std::chrono::milliseconds patience) = 0;
  virtual Result<> Handshake() = 0;
  virtual Result<std::size_t> Read(MutableByteView into) = 0;
  virtual Result<> Write(ByteView bytes) = 0;
  virtual bool Quiet() const = 0;
  virtual int socket() const = 0;
  virtual void Interrupt() = 0;
};

}  // namespace tine::etcd
