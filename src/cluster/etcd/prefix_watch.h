#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

class CrossCheck;
class Gateway;

// Members are told to say this often that a quiet watch is still alive.
inline constexpr std::chrono::seconds kWatchProgressInterval{4};

// Lists the keys under a prefix, then follows them. It lists them again after any failure, and after any break: the
// revision from which it would resume may have been lost, and given to other writes since.
class PrefixWatch final : public Watch {
 public:
  PrefixWatch(Gateway& gateway, CrossCheck& check, std::string prefix, std::function<void(const Changes&)> handler);

 private:
  // How far the handler has been told, and of which founding of etcd.
  struct Position {
    std::uint64_t cluster = 0;
    Revision revision = 0;
  };

  void Run(const std::stop_token& stop);
  Result<> List(const std::stop_token& stop);
  Result<> Follow(const std::stop_token& stop);

  Gateway& gateway_;
  CrossCheck& check_;
  const std::string prefix_;
  const std::function<void(const Changes&)> handler_;
  Position position_;
  std::jthread thread_;
};

}  // namespace tine::etcd
