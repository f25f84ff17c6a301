#include "base/memory/account.h"

#include <utility>

#include "base/error_code.h"
#include "base/memory/budget.h"
#include "base/memory/stake.h"

namespace tine {
namespace {

constinit thread_local Account* current = nullptr;

}  // namespace

Account::Scope::Scope(Account* account) : outer_(std::exchange(current, account)) {
  ledger::SetCurrentTag(account != nullptr ? account->tag_ : ledger::Tag::kNobody);
}

Account::Scope::~Scope() {
  current = outer_;
  ledger::SetCurrentTag(outer_ != nullptr ? outer_->tag_ : ledger::Tag::kNobody);
}

Account::Account(MemoryBudget& budget, RunId run) : budget_(budget), run_(run) { budget.Open(*this); }
Account::~Account() { budget_.Close(*this); }

Result<> Account::Check() const {
  if (!stopped_) return {};
  if (crowded_out_) {
    return Fail(ErrorKind::kAbort, ErrorCode::kCrowdedOut,
                "other jobs leave it too little of a node's {} MiB; run fewer at once, or raise --memory",
                budget_.limit_bytes() >> 20);
  }
  return Fail(ErrorKind::kAbort,
              "keeping track of the job (its forks, steps, text, files, logged calls, written blocks and running "
              "commands) takes too "
              "much of a node's {} MiB; use fewer or larger tasks, or raise --memory",
              budget_.limit_bytes() >> 20);
}

Error Account::Shortage() const {
  return {ErrorKind::kUnavailable, "the node is short of memory",
          budget_.IsCrowdedOut(*this) ? ErrorCode::kCrowdedOut : ErrorCode::kNone};
}

RunId RunOfThisThread() { return current != nullptr ? current->run() : RunId(); }

Result<> MakeRoom(std::uint64_t size_bytes) {
  if (current == nullptr) return {};
  TRY(Stake::CheckCurrent());
  return current->budget().MakeRoom(*current, size_bytes);
}

}  // namespace tine
