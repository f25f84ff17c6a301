// etcd's database has no checksums, and each member works out a transaction's outcome from its own. So one wrong byte
// can make a member show an old value, hide a key, or report a write that the others never made, and no checksum of
// ours could tell. journal/believing-etcd.md has the reasoning.
#pragma once

#include <atomic>
#include <functional>

#include "cluster/etcd/gateway.h"
#include "cluster/etcd/key_value_store.h"

namespace tine::etcd {

// Commits transactions, and returns only outcomes on which two members agree. It goes by one alone only if it knows
// of no other, or if that one is the only voter. Thread-safe.
class CrossCheck {
 public:
  // Told of each member that another contradicts. It may be the sound one.
  using OnDisagreement = std::function<void(NodeId member)>;

  struct Checked {
    Outcome outcome;
    std::uint64_t cluster = 0;  // Differs from one founding of etcd to the next.
  };

  CrossCheck(Gateway& gateway, OnDisagreement on_disagreement)
      : gateway_(gateway), on_disagreement_(std::move(on_disagreement)) {}

  // As KeyValueStore::Commit. In a list that writes, a Get must come before any write of its key.
  Result<Checked> Commit(const Transaction& transaction, const std::stop_token& stop = {});

  // Whether a transaction has failed for that reason, and none has been confirmed since.
  bool lacks_second_member() const { return lacks_second_member_; }

 private:
  struct Reading {
    NodeId member{};
    Checked checked;
  };

  static Reading ToReading(const Gateway::Answer& answer);
  Result<Checked> CheckWrites(const Reading& first, std::span<const Operation> operations, const std::stop_token& stop);
  Result<Checked> CheckReads(Reading first, std::span<const Get> gets, const std::stop_token& stop);
  // Nothing if `asked` is one member, and it is to be believed alone.
  Result<std::optional<Reading>> AskAnother(const nlohmann::json& request, std::span<const NodeId> asked,
                                            const std::stop_token& stop);
  Result<bool> Agrees(const Reading& earlier, const Reading& later, std::span<const Get> gets,
                      const std::stop_token& stop);
  Result<std::vector<Entry>> ReadAt(NodeId member, std::span<const Get> gets, Revision revision,
                                    const std::stop_token& stop);
  Result<bool> IsOnlyVoter(NodeId member, const std::stop_token& stop);
  void Report(std::span<const NodeId> members);

  Gateway& gateway_;
  const OnDisagreement on_disagreement_;
  std::atomic<bool> was_alone_ = false;
  std::atomic<bool> lacks_second_member_ = false;
};

}  // namespace tine::etcd
