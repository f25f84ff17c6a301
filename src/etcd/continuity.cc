#include "etcd/continuity.h"

#include <algorithm>
#include <utility>

namespace tine::etcd {

void Continuity::OnAnswer(Deadline opened, Deadline began, Deadline now) {
  if (opened > known_until_ && (closed_at_ || stranger_at_ || now > known_until_ + kLongestSilence)) {
    stranger_at_ = now;
    return;
  }
  // An answer may have lain unread for long, so it speaks only of the time when its call began.
  known_until_ = std::max(known_until_, began);
  if (closed_at_ <= began) closed_at_.reset();
  if (stranger_at_ <= began) stranger_at_.reset();
}

std::uint64_t Continuity::CountBreaks() {
  if (!stranger_at_) return breaks_;
  known_until_ = *std::exchange(stranger_at_, std::nullopt);
  if (closed_at_ <= known_until_) closed_at_.reset();
  return ++breaks_;
}

}  // namespace tine::etcd
