#include "cluster/etcd/cross_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/etcd/gateway_json.h"

namespace tine::etcd {
namespace {

using enum Gateway::Repeat;

// For a second member. The first search rides out one that is merely slow.
constexpr std::chrono::milliseconds kFirstSearch{5000};
constexpr std::chrono::milliseconds kLaterSearch{1000};

bool OnlyReads(std::span<const Operation> operations) {
  return std::ranges::all_of(operations, [](const Operation& one) { return std::holds_alternative<Get>(one); });
}

std::unexpected<Error> NoAgreement() {
  return Fail(ErrorKind::kUnavailable,
              "the members of etcd contradict each other; a damaged one is rebuilt once most of them are up");
}

}  // namespace

CrossCheck::Reading CrossCheck::ToReading(const Gateway::Answer& answer) {
  return {answer.member, {ToOutcome(answer.response), ClusterOf(answer.response)}};
}

Result<CrossCheck::Checked> CrossCheck::Commit(const Transaction& transaction, const std::stop_token& stop) {
  // A compare-and-set cannot take effect twice.
  const bool repeatable =
      !transaction.conditions.empty() || (OnlyReads(transaction.then) && OnlyReads(transaction.otherwise));
  Reading first = ToReading(TRY(gateway_.Ask("kv/txn", ToJson(transaction), repeatable ? kAlways : kIfNoEffect, stop)));
  const bool succeeded = first.checked.outcome.succeeded;
  const std::vector<Operation>& operations = succeeded ? transaction.then : transaction.otherwise;
  if (!OnlyReads(operations)) return CheckWrites(first, operations, stop);

  // A failure needs no checking: callers already allow for a transaction that fails by its own doing.
  std::vector<Get> gets;
  for (const Operation& operation : operations) gets.push_back(std::get<Get>(operation));
  Checked checked = TRY(CheckReads(std::move(first), gets, stop));
  checked.outcome.succeeded = succeeded;
  return checked;
}

// Another member must have each value, put at the very revision that the first named; and must have had, just before,
// what the transaction read.
Result<CrossCheck::Checked> CrossCheck::CheckWrites(const Reading& first, std::span<const Operation> operations,
                                                    const std::stop_token& stop) {
  const Outcome& outcome = first.checked.outcome;
  std::vector<Put> puts;
  std::vector<Get> read, written;
  for (const Operation& operation : operations) {
    if (const auto* get = std::get_if<Get>(&operation)) read.push_back(*get);
    if (const auto* put = std::get_if<Put>(&operation)) puts.push_back(*put), written.push_back({put->key});
  }
  if (puts.empty()) return first.checked;
  Json request = ToJsonAt(read, outcome.revision - 1);
  for (const Json later = ToJsonAt(written, outcome.revision); const Json& get : later["success"]) {
    request["success"].push_back(get);
  }
  const auto is_as_put = [&](const Entry& entry, const Put& put) {
    return entry.key == put.key && entry.value == put.value && entry.modified == outcome.revision;
  };
  const auto confirms = [&](std::span<const Entry> found) {
    return found.size() == outcome.entries.size() + puts.size() &&
           std::ranges::equal(found.first(outcome.entries.size()), outcome.entries) &&
           std::ranges::equal(found.last(puts.size()), puts, is_as_put);
  };
  for (std::vector<NodeId> asked = {first.member}; asked.size() < 3; Report(asked)) {
    const std::optional<Reading> other = TRY(AskAnother(request, asked, stop));
    if (!other || confirms(other->checked.outcome.entries)) return first.checked;
    asked.push_back(other->member);
  }
  gateway_.Abandon(first.member);
  return NoAgreement();
}

Result<CrossCheck::Checked> CrossCheck::CheckReads(Reading first, std::span<const Get> gets,
                                                   const std::stop_token& stop) {
  if (gets.empty()) return std::move(first.checked);
  std::vector<NodeId> asked = {first.member};
  std::vector<Reading> readings;
  readings.push_back(std::move(first));
  while (true) {
    std::optional<Reading> next = TRY(AskAnother(ToJsonAt(gets, 0), asked, stop));
    if (!next) return std::move(readings.front().checked);
    for (const Reading& earlier : readings) {
      if (!TRY(Agrees(earlier, *next, gets, stop))) continue;
      for (const NodeId member : asked) {
        if (member != earlier.member) gateway_.Abandon(member);
      }
      // The lesser revision, in case one of the two has counted a write too many: a watch starts from it.
      Outcome& outcome = next->checked.outcome;
      if (outcome.entries == earlier.checked.outcome.entries) {
        outcome.revision = std::min(outcome.revision, earlier.checked.outcome.revision);
      }
      return std::move(next->checked);
    }
    asked.push_back(next->member);
    readings.push_back(*std::move(next));
    Report(asked);
  }
}

// Two readings may differ only because of a write between them. Then the first member must by now have that too.
Result<bool> CrossCheck::Agrees(const Reading& earlier, const Reading& later, std::span<const Get> gets,
                                const std::stop_token& stop) {
  const Outcome &before = earlier.checked.outcome, &after = later.checked.outcome;
  if (before.entries == after.entries) return true;
  if (after.revision <= before.revision) return false;
  const Result<std::vector<Entry>> again = ReadAt(earlier.member, gets, after.revision, stop);
  if (again || IsFutureRevision(again.error())) return again == after.entries;
  return Fail(ErrorKind::kUnavailable, "{}", again.error().message);
}

Result<std::vector<Entry>> CrossCheck::ReadAt(NodeId member, std::span<const Get> gets, Revision revision,
                                              const std::stop_token& stop) {
  std::vector<NodeId> others = gateway_.members();
  std::erase(others, member);
  return ToOutcome(TRY(gateway_.Ask("kv/txn", ToJsonAt(gets, revision), kNever, stop, others)).response).entries;
}

Result<std::optional<CrossCheck::Reading>> CrossCheck::AskAnother(const Json& request, std::span<const NodeId> asked,
                                                                  const std::stop_token& stop) {
  const bool uncontested = asked.size() == 1;
  if (asked.size() >= gateway_.members().size()) {
    if (!uncontested) return NoAgreement();
    lacks_second_member_ = false;
    return std::nullopt;
  }
  if (uncontested && was_alone_ && TRY(IsOnlyVoter(asked.front(), stop))) return std::nullopt;
  const Result<Gateway::Answer> answer =
      gateway_.Ask("kv/txn", request, kAlways, stop, asked, lacks_second_member_ ? kLaterSearch : kFirstSearch);
  if (answer) lacks_second_member_ = false;
  if (answer) return ToReading(*answer);
  if (answer.error().kind == ErrorKind::kCancelled) return std::unexpected(answer.error());
  if (IsFutureRevision(answer.error())) {
    // It does not say who refused, and the one that has diverged may be either.
    Report(gateway_.members());
    gateway_.Abandon(asked.front());
    return NoAgreement();
  }
  if (!uncontested) return NoAgreement();
  // If the first has gone too, as a damaged one does, this node lacks a second member all the same.
  if (IsOnlyVoter(asked.front(), stop).value_or(false)) return std::nullopt;
  const Error error{ErrorKind::kUnavailable,
                    "only one member of etcd answers this node, and it takes two to be sure; check the network"};
  if (!lacks_second_member_.exchange(true)) spdlog::warn("{}", error.message);
  return std::unexpected(error);
}

// As it is while etcd grows from one member, or is recovered. The list is from its memory, and not its database.
Result<bool> CrossCheck::IsOnlyVoter(NodeId member, const std::stop_token& stop) {
  std::vector<NodeId> others = gateway_.members();
  std::erase(others, member);
  const Json response = TRY(gateway_.Ask("cluster/member/list", Json::object(), kNever, stop, others)).response;
  const auto votes = [](const Json& listed) { return Field(listed, "isLearner") != true; };
  const Json& members = Field(response, "members");
  const bool is_alone = std::count_if(members.begin(), members.end(), votes) == 1;
  was_alone_ = is_alone;
  if (is_alone) lacks_second_member_ = false;
  return is_alone;
}

void CrossCheck::Report(std::span<const NodeId> members) {
  if (on_disagreement_) std::ranges::for_each(members, on_disagreement_);
}

}  // namespace tine::etcd
