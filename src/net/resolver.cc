#include "net/resolver.h"

#include <utility>

namespace tine {
namespace {

constexpr std::size_t kThreads = 64;
constexpr std::chrono::seconds kFreshness{5};

}  // namespace

Resolver::Resolver(Lookup lookup) : lookup_(std::move(lookup)), workers_(kThreads) {}

void Resolver::Resolve(const HostPort& address, Callback done) {
  if (IsIpAddress(address.host)) return done(address);
  HostPort numeric{.port = address.port};
  {
    const MutexLock lock(mutex_);
    Name& name = names_[address.host];
    if (Passed(name.stale_at)) {
      name.stale_at = Deadline::max();
      workers_.Post([this, host = address.host] { Refresh(host); });
    }
    if (!name.ip) return void(name.waiters.emplace_back(address.port, std::move(done)));
    numeric.host = *name.ip;
  }
  done(numeric);
}

void Resolver::Refresh(const std::string& host) {
  const Result<std::string> ip = lookup_(host);
  std::vector<std::pair<std::uint16_t, Callback>> waiters;
  {
    const MutexLock lock(mutex_);
    Name& name = names_.at(host);
    if (ip) name.ip = *ip;
    name.stale_at = name.ip ? After(kFreshness) : Deadline();
    waiters.swap(name.waiters);
  }
  for (const auto& [port, done] : waiters) ip ? done(HostPort{*ip, port}) : done(std::unexpected(ip.error()));
}

}  // namespace tine
