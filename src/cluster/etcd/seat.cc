#include "cluster/etcd/seat.h"

#include <algorithm>
#include <charconv>
#include <map>
#include <random>

#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/paging.h"
#include "cluster/etcd/restart_rule.h"

namespace tine::etcd {
namespace {

// etcd 3.4 allows one learner at a time. One that is never promoted must not keep the others out.
constexpr std::chrono::seconds kLearnerPatience{20};
constexpr std::chrono::milliseconds kPollPatience{500};  // One that is slower is asked again at the next audit.

std::vector<MemberAddress> Others(const MemberOptions& options) {
  std::vector<MemberAddress> others = options.members;
  if (others.size() > 1) others.erase(others.begin() + static_cast<std::ptrdiff_t>(options.self));
  return others;
}

// etcd compares the user's name in a URL, and otherwise ignores it.
std::string NewUrl(const HostPort& address, std::uint64_t generation) {
  std::random_device entropy;
  return fmt::format("https://g{}-{:x}@{}", generation, std::uniform_int_distribution<std::uint64_t>()(entropy),
                     address.ToString());
}

// 0 for a founder's.
std::uint64_t GenerationOf(std::string_view url) {
  constexpr std::string_view kPrefix = "https://g";
  std::uint64_t generation = 0;
  if (url.starts_with(kPrefix) && url.contains('@'))
    std::from_chars(url.begin() + kPrefix.size(), url.end(), generation);
  return generation;
}

}  // namespace

bool Seat::Listed::IsAt(const MemberAddress& seat) const {
  return peer_url == Url(seat.peer) || peer_url.ends_with("@" + seat.peer.ToString());
}

Seat::Seat(const MemberOptions& options, const std::stop_token& stop)
    : options_(options),
      stop_(stop),
      own_({options.own()}, 0, options.credentials),
      others_(Others(options), 0, options.credentials) {}

Result<Revision> Seat::CheckVoting() {
  const Outcome read = TRY(ReadThroughQuorum(own_, Gateway::Repeat::kNever));
  cluster_ = read.cluster;
  return read.revision;
}

bool Seat::OthersHaveQuorum() {
  return options_.members.size() > 1 && ReadThroughQuorum(others_, Gateway::Repeat::kAlways).has_value();
}

// A deletion goes through the log even if there is no such key.
bool Seat::OthersCommit() {
  return AskOthers("kv/txn", ToJson({.then = {Delete{"quorum"}}}), Gateway::Repeat::kAlways).has_value();
}

Result<std::size_t> Seat::CountVoters() {
  const Json response = TRY(own_.Call("cluster/member/list", Json::object(), Gateway::Repeat::kNever, stop_));
  return std::ranges::count(ToListed(response), false, &Listed::learner);
}

Result<std::size_t> Seat::CountVotersAt(const std::vector<MemberAddress>& seats) {
  const Json response = TRY(own_.Call("cluster/member/list", Json::object(), Gateway::Repeat::kNever, stop_));
  std::vector<Listed> members = ToListed(response);
  std::erase_if(members, [&](const Listed& member) { return IsStranger(member, seats); });
  const std::vector<std::string> voters = VotersOf(members);
  const Json notices = TRY(own_.Call("kv/txn", ToJson(Notices(voters)), Gateway::Repeat::kNever, stop_));
  return voters.size() - ToOutcome(notices).entries.size();
}

// etcd skips the entries that its database says it has applied, so one wrong byte can stop it at a revision for good.
// Reads are linearizable: ours, asked second, can be behind only if one of the two is damaged.
bool Seat::IsLeftBehind() {
  const std::vector<MemberAddress> others = Others(options_);
  const Json read = ToJson({.then = {Get{"quorum"}}});
  std::size_t answers = 0;
  std::size_t ahead = 0;
  for (const MemberAddress& member : others) {
    Gateway gateway({member}, 0, options_.credentials);
    const Result<Json> theirs = gateway.Call("kv/txn", read, Gateway::Repeat::kNever, stop_, kPollPatience);
    if (!theirs) continue;
    const Result<Revision> ours = CheckVoting();
    if (!ours) return false;
    ++answers;
    ahead += RevisionOf(*theirs) > *ours;
  }
  if (ahead >= QuorumOf(options_.members.size())) return true;
  // Most may be stuck, and then a write shows which: it is never answered by a member that skips it. Only the first
  // of those goes now, and only while all are up, or there would be no quorum to rebuild it.
  if (ahead == 0 || answers < others.size() || Applies(options_.own())) return false;
  const auto applies = [&](const MemberAddress& member) { return Applies(member); };
  return std::ranges::all_of(std::span(others).first(options_.self), applies) && std::ranges::any_of(others, applies);
}

bool Seat::Applies(const MemberAddress& member) {
  Gateway gateway({member}, 0, options_.credentials);
  return gateway.Call("kv/txn", ToJson({.then = {Delete{"quorum"}}}), Gateway::Repeat::kNever, stop_).has_value();
}

bool Seat::IsCorrupt(Revision revision) {
  if (options_.members.size() == 1) return false;
  if (IsLeftBehind()) return true;
  const Result<Hash> ours = HashContents(options_.own(), revision);
  if (!ours) return false;
  std::map<Hash, std::vector<NodeId>> votes;
  std::size_t answers = 1;
  for (const MemberAddress& member : Others(options_)) {
    Result<Hash> theirs = HashContents(member, revision);
    if (!theirs && IsFutureRevision(theirs.error())) theirs = Hash();  // Ours has counted writes that it has not.
    if (!theirs) continue;
    if (*theirs == *ours) return false;
    ++answers;
    votes[*theirs].push_back(member.node);
    if (2 * votes[*theirs].size() > options_.members.size()) return true;
  }
  // Most members are damaged, each in its own way, so two that agree are sound. Only the first of the others goes now,
  // and only while all are up, or there would be no quorum to rebuild it.
  const auto is_pair = [](const auto& vote) { return vote.second.size() > 1; };
  const auto goes_first = [&](const auto& vote) { return !is_pair(vote) && vote.second[0] < options_.own().node; };
  return answers == options_.members.size() && std::ranges::any_of(votes, is_pair) &&
         std::ranges::none_of(votes, goes_first);
}

Result<> Seat::EvictStrangers(Floor floor) {
  TRY(ReadThroughQuorum(others_, Gateway::Repeat::kAlways));  // So that the list is current.
  std::vector<Listed> members = TRY(List());
  const std::vector<std::string> voters = VotersOf(members);
  std::erase_if(members, [&](const Listed& member) { return !IsStranger(member, options_.members); });
  if (const std::vector<std::string> leaving = VotersOf(members); !leaving.empty()) {
    const Json notices = TRY(AskOthers("kv/txn", ToJson(Notices(voters, leaving)), Gateway::Repeat::kAlways));
    TRY(floor.Check(voters.size(), ToOutcome(notices).entries));
  }
  for (const Listed& member : members) {
    TRY(AskOthers("cluster/member/remove", {{"ID", member.id}}, Gateway::Repeat::kAlways));
  }
  return {};
}

Result<Bootstrap> Seat::Vacate(Floor floor) {
  TRY(EvictStrangers(floor));
  bool blocked = false;
  for (const Listed& member : TRY(List())) {
    if (member.IsAt(options_.own()) || IsStuckLearner(member)) {
      TRY(AskOthers("cluster/member/remove", {{"ID", member.id}}, Gateway::Repeat::kAlways));
    } else {
      blocked |= member.learner;
    }
  }
  if (blocked) return Fail(ErrorKind::kUnavailable, "another member is rejoining first");
  const Json learner = {{"peerURLs", Json::array({NewUrl(options_.own().peer, options_.generation)})},
                        {"isLearner", true}};
  Bootstrap bootstrap;
  for (const Listed& member : ToListed(TRY(AskOthers("cluster/member/add", learner, Gateway::Repeat::kIfNoEffect)))) {
    for (const MemberAddress& seat : options_.members) {
      if (member.IsAt(seat) && !bootstrap.peer_urls.emplace(seat.node, member.peer_url).second) {
        return Fail(ErrorKind::kUnavailable, "{} is listed twice", ToString(seat.node));
      }
    }
  }
  return bootstrap;
}

Result<> Seat::AskForPromotion() {
  // A member that is behind would answer for ever that we are not listed, and never be left for another.
  TRY(ReadThroughQuorum(others_, Gateway::Repeat::kNever));
  const std::vector<Listed> listed = TRY(List());
  const auto own = std::ranges::find_if(listed, [&](const Listed& member) { return member.IsAt(options_.own()); });
  if (own == listed.end()) return Fail(ErrorKind::kNotFound, "the others have removed it");
  if (own->learner) TRY(AskOthers("cluster/member/promote", {{"ID", own->id}}, Gateway::Repeat::kNever));
  return {};
}

Result<Json> Seat::AskOthers(std::string_view method, const Json& request, Gateway::Repeat repeat) {
  return others_.Call(method, request, repeat, stop_);
}

// Reads are linearizable, so one that succeeds was confirmed by a quorum. A learner refuses them.
Result<Outcome> Seat::ReadThroughQuorum(Gateway& gateway, Gateway::Repeat repeat) {
  return ToOutcome(TRY(gateway.Call("kv/txn", ToJson({.then = {Get{"quorum"}}}), repeat, stop_)));
}

// In pages, since all of etcd may be far larger than this node's memory. Members that agree are asked for the same
// ones. The first is as small as can be, since nothing is known yet of the entries' size.
Result<Hash> Seat::HashContents(const MemberAddress& member, Revision revision) {
  Gateway gateway({member}, 0, options_.credentials);
  const Deadline give_up = After(Gateway::kPatience);
  Hash hash;
  for (Get get{.prefix = true, .limit = kLeastPageEntries}; !Passed(give_up);) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(give_up - std::chrono::steady_clock::now());
    const Json page = TRY(gateway.Call("kv/txn", ToJsonAt({&get, 1}, revision), Gateway::Repeat::kNever, stop_, left));
    for (const Json& part : Field(page, "responses")) {
      for (const Json& entry : Field(Field(part, "response_range"), "kvs")) {
        hash = HashValues("entry of etcd", hash, entry.dump());
      }
    }
    const std::vector<Entry> entries = ToOutcome(page).entries;
    // A key that leads backwards is damaged, and the hash already differs.
    if (entries.size() < get.limit || entries.back().key < get.from) return hash;
    get.from = entries.back().key + '\0';
    get.limit = std::min<std::size_t>(EntriesPerPage(entries), 2 * get.limit);
  }
  return Fail(ErrorKind::kUnavailable, "etcd holds too much to be read in time");
}

std::vector<Seat::Listed> Seat::ToListed(const Json& response) {
  std::vector<Listed> listed;
  for (const Json& member : Field(response, "members")) {
    for (const Json& url : Field(member, "peerURLs")) {
      if (url.is_string()) listed.push_back({TextField(member, "ID"), url, Field(member, "isLearner") == true});
    }
  }
  return listed;
}

std::vector<std::string> Seat::VotersOf(const std::vector<Listed>& members) {
  std::vector<std::string> ids;
  for (const Listed& member : members) {
    if (!member.learner) ids.push_back(member.id);
  }
  return ids;
}

Result<std::vector<Seat::Listed>> Seat::List() {
  return ToListed(TRY(AskOthers("cluster/member/list", Json::object(), Gateway::Repeat::kNever)));
}

bool Seat::IsStranger(const Listed& member, const std::vector<MemberAddress>& seats) const {
  if (GenerationOf(member.peer_url) > options_.generation) return false;
  return std::ranges::none_of(seats, [&](const MemberAddress& seated) { return member.IsAt(seated); });
}

bool Seat::IsStuckLearner(const Listed& member) {
  if (!member.learner) return false;
  if (std::exchange(blocking_learner_, member.id) != member.id) evict_learner_at_ = After(kLearnerPatience);
  return Passed(evict_learner_at_);
}

}  // namespace tine::etcd
