#pragma once

#include <optional>
#include <set>

#include "compute/schedule/indexes.h"
#include "compute/schedule/messages.h"

namespace tine::schedule {

// Learns, while a fork runs, the lengths of children of which nothing was known. Those of one *kind*, such as the seeds
// of one test, are taken to be alike. One of each kind is lent first, as a *sample*. Then come the kinds that have
// shown themselves long, the longest first.
class Kinds {
 public:
  static constexpr std::uint32_t kNone = UINT32_MAX;  // For a child whose length is known.

  Kinds() = default;
  // `kind_of` has a small number for each child, or is empty. None is pending yet.
  explicit Kinds(std::vector<std::uint32_t> kind_of);

  bool Has(std::uint32_t index) const { return index < kind_of_.size() && kind_of_[index] != kNone; }
  // Nothing, if all that are pending are short.
  std::optional<std::uint32_t> Next() const;
  // These two are for a child that it Has. Its length is zero until there is something to go by.
  bool IsSample(std::uint32_t index) const { return IsUntried(kinds_[kind_of_[index]]); }
  Duration LengthOf(std::uint32_t index) const { return kinds_[kind_of_[index]].length; }
  // Of those that Next would give.
  std::uint64_t size() const { return size_; }
  Duration work() const;

  // These are for any child.
  void OnPending(std::uint32_t index);
  void OnGone(std::uint32_t index);
  void OnWorked(std::uint32_t index, Duration done);
  void OnFinished(std::uint32_t index, Duration took);

 private:
  using Seconds = std::chrono::duration<double>;
  struct Kind {
    Indexes pending;
    std::uint32_t pending_count = 0;
    bool is_tried = false;
    std::uint32_t ended = 0;
    Seconds worked{};  // By those that have ended, and by those that are running so far.
    Duration length{};
  };

  static bool IsUntried(const Kind& kind) { return !kind.is_tried && kind.pending_count > 1; }
  // Calls `change(kind)`, if the child has one, and keeps the order and the sums true.
  template <class Change>
  void Update(std::uint32_t index, Change change);
  void Count(std::uint32_t number, int sign);

  std::vector<std::uint32_t> kind_of_;
  std::vector<Kind> kinds_;
  std::map<std::uint32_t, Duration> running_;           // How far each has got.
  std::set<std::pair<Duration, std::uint32_t>> order_;  // Of kinds, by minus their length. Samples come first.
  std::uint64_t size_ = 0;
  Seconds work_{};
};

}  // namespace tine::schedule
