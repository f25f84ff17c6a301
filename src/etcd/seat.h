#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "etcd/gateway.h"
#include "etcd/key_value_store.h"
#include "etcd/server_process.h"

namespace tine::etcd {

// Our member's place in etcd's configuration, and the requests that change it. Each blocks for some seconds at most.
class Seat {
 public:
  explicit Seat(const MemberOptions& options);

  // The revision that our member has applied. Fails unless it votes and is part of a quorum.
  Result<Revision> CheckVoting();
  // Whether there is a quorum without our member, which must not be running.
  bool OthersHaveQuorum();

  // Has the others remove our old self and add a learner. Returns the members that it must be told of.
  Result<std::vector<MemberAddress>> Vacate();
  // Asks for a vote if our member is a learner. The leader grants it once the learner has caught up.
  Result<> AskForPromotion();

  void Cancel();

 private:
  struct Listed {
    std::string id;
    std::string peer_url;
    bool learner = false;
  };

  static std::vector<Listed> ToListed(const nlohmann::json& response);
  Result<std::vector<Listed>> List();
  bool IsStuckLearner(const Listed& member);

  const std::vector<MemberAddress> members_;
  const std::string peer_url_;
  Gateway own_;
  Gateway others_;  // For a member that is alone, itself.
  std::string blocking_learner_;
  Deadline evict_learner_at_;
};

}  // namespace tine::etcd
