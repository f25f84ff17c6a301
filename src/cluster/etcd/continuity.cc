#include "cluster/etcd/continuity.h"

#include <algorithm>
#include <utility>

namespace tine::etcd {

void Continuity::OnAnswer(Deadline opened, Deadline began, Deadline now) {
  if (Doubts(opened, now)) {
    stranger_at_ = now;
    return;
  }
  // An answer may have lain unread for long, so it speaks only of the time when its call began.
  known_until_ = std::max(known_until_, began);
  if (closed_at_ <= began) closed_at_.reset();
  if (stranger_at_ <= began) stranger_at_.reset();
}

void Continuity::OnTerm(std::uint64_t term, bool would_see_restart, Deadline now) {
  if (term == 0 || term == term_ || (would_see_restart && term < term_)) return;  // A member may lag.
  const bool is_election = would_see_restart && now <= known_until_ + kLongestSilence;
  breaks_ += std::exchange(term_, term) != 0 && !is_election;
}

void Continuity::OnProgress(const Progress& progress, Deadline began, Deadline now) {
  const auto [found, is_first] = seen_.try_emplace(progress.member, progress, now);
  Seen& seen = found->second;
  if (is_first || began < seen.at) return;  // Of two calls that overlap, either may have been answered first.
  if (progress.committed < seen.progress.committed || progress.committed - progress.revision < seen.least_lead) {
    ++breaks_;
    term_ = 0;
    seen_ = {{progress.member, {progress, now}}};
    return;
  }
  // The numbers of one answer are not of one moment. But the earlier index had been applied before this revision.
  seen = {progress, now, std::max(seen.least_lead, seen.progress.applied - progress.revision)};
}

std::uint64_t Continuity::CountBreaks() {
  if (!stranger_at_) return breaks_;
  known_until_ = *std::exchange(stranger_at_, std::nullopt);
  if (closed_at_ <= known_until_) closed_at_.reset();
  term_ = 0;
  return ++breaks_;
}

}  // namespace tine::etcd
