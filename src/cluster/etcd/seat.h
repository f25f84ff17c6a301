#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/hash.h"
#include "cluster/etcd/eviction.h"
#include "cluster/etcd/gateway.h"
#include "cluster/etcd/key_value_store.h"
#include "cluster/etcd/server_process.h"

namespace tine::etcd {

// Our member's place in etcd's configuration, and the requests that change it. Each blocks for some seconds at most.
class Seat {
 public:
  // Once `stop` is requested, they fail at once.
  Seat(const MemberOptions& options, const std::stop_token& stop);

  // The revision that our member has applied. Fails unless it votes and is part of a quorum.
  Result<Revision> CheckVoting();
  // etcd's own id, as of the last time that succeeded.
  std::uint64_t cluster() const { return cluster_; }
  // Whether there is a quorum without our member, which must not be running.
  bool OthersHaveQuorum();
  // Likewise, and it has committed a write. So each member of that quorum has all that was committed before.
  bool OthersCommit();
  // How many members etcd counts its quorum among.
  Result<std::size_t> CountVoters();
  // Of those, the ones that EvictStrangers would spare if these were the seats, and that have had no notice.
  Result<std::size_t> CountVotersAt(const std::vector<MemberAddress>& seats);

  // Whether ours should be rebuilt, since others agree on other contents at `revision`. etcd's database has no
  // checksums. Or since most have applied writes that ours never will.
  bool IsCorrupt(Revision revision);

  // Has etcd remove the members that no longer have a seat. One that joined under a later configuration than ours is
  // spared: it may have a seat that we have not heard of.
  Result<> EvictStrangers(Floor floor);
  // Has the others remove those and our old self, and add a learner. Returns what that must be started with.
  //
  // A new etcd takes the id that some other member lists for its URL. If that member is behind, this could be the id of
  // our old self, whose vote it would then have, with an empty log. So each learner has a URL that none had before.
  Result<Bootstrap> Vacate(Floor floor);
  // Asks for a vote if our member is a learner. The leader grants it once the learner has caught up.
  // kNotFound if the others have removed our member.
  Result<> AskForPromotion();

 private:
  struct Listed {
    std::string id;
    std::string peer_url;
    bool learner = false;

    bool IsAt(const MemberAddress& seat) const;
  };

  Result<nlohmann::json> AskOthers(std::string_view method, const nlohmann::json& request, Gateway::Repeat repeat);
  Result<Outcome> ReadThroughQuorum(Gateway& gateway, Gateway::Repeat repeat);
  bool IsLeftBehind();
  bool Applies(const MemberAddress& member);
  Result<Hash> HashContents(const MemberAddress& member, Revision revision);
  static std::vector<Listed> ToListed(const nlohmann::json& response);
  static std::vector<std::string> VotersOf(const std::vector<Listed>& members);
  Result<std::vector<Listed>> List();
  bool IsStranger(const Listed& member, const std::vector<MemberAddress>& seats) const;
  bool IsStuckLearner(const Listed& member);

  const MemberOptions options_;
  const std::stop_token stop_;
  Gateway own_;
  Gateway others_;  // For a member that is alone, itself.
  std::uint64_t cluster_ = 0;
  std::string blocking_learner_;
  Deadline evict_learner_at_;
};

}  // namespace tine::etcd
