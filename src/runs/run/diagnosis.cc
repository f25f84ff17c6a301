#include "runs/run/diagnosis.h"

#include <algorithm>
#include <functional>

#include "base/codec.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

// On a cluster they are in the run's entry, which etcd holds, and in each list of runs.
constexpr std::size_t kMostBytesOfOne = 12 << 10;
constexpr std::size_t kMostBytesOfAll = 32 << 10;

void Shorten(std::string& text, std::size_t most_bytes) {
  if (text.size() <= most_bytes) return;
  while (most_bytes > 0 && (text[most_bytes] & 0xc0) == 0x80) --most_bytes;  // Within a letter of UTF-8.
  text.replace(most_bytes, std::string::npos, "...");
}

bool AreRivals(const Diagnosis& one, const Diagnosis& other) {
  return one.task == other.task && one.user == other.user;
}

void KeepFirst(auto& items, std::size_t count) { items.resize(std::min(items.size(), count)); }

}  // namespace

Diagnosis Shortened(Diagnosis diagnosis) {
  constexpr std::size_t kMostItems = 5;
  Shorten(diagnosis.name, 300);
  Shorten(diagnosis.error, 200);
  Shorten(diagnosis.summary, 1200);
  if (std::vector<RunId>& runs = diagnosis.suspects; runs.size() > kMostItems) {
    const auto first = runs.begin() + kMostItems - 1, end = runs.end() - 1;
    std::erase_if(diagnosis.readers, [&](const Diagnosis::Readers& of) {
      return std::find(first, end, of.run) != end && !diagnosis.summary.contains(ToString(of.run));
    });
    runs.erase(first, end);
  }
  KeepFirst(diagnosis.signals, kMostItems);
  KeepFirst(diagnosis.changes, kMostItems);
  KeepFirst(diagnosis.notes, kMostItems);
  for (auto& [name, good_value, bad_value, lines] : diagnosis.signals) {
    Shorten(name, 200);
    Shorten(good_value, 40);
    Shorten(bad_value, 40);
    Shorten(lines, 200);
  }
  for (std::string& change : diagnosis.changes) Shorten(change, 200);
  for (std::string& note : diagnosis.notes) Shorten(note, 300);
  return diagnosis;
}

Result<> AddDiagnosis(Diagnosis diagnosis, std::vector<Diagnosis>& diagnoses) {
  const std::size_t bytes = Encode(diagnosis).size();
  if (bytes > kMostBytesOfOne) return Fail(ErrorKind::kBadInput, "a diagnosis may have {} KiB", kMostBytesOfOne >> 10);
  std::vector<Diagnosis> all = diagnoses;
  const auto earlier = std::ranges::find_if(all, std::bind_front(AreRivals, std::cref(diagnosis)));
  if (earlier != all.end() && earlier->is_known() && !diagnosis.is_known()) return {};
  if (earlier != all.end()) all.erase(earlier);
  all.push_back(std::move(diagnosis));
  if (Encode(all).size() > kMostBytesOfAll)
    return Fail(ErrorKind::kBadInput, "the run keeps only {} KiB of diagnoses", kMostBytesOfAll >> 10);
  diagnoses = std::move(all);
  return {};
}

bool LearnDiagnoses(std::span<const Diagnosis> others, std::vector<Diagnosis>& diagnoses) {
  bool has_learnt = false;
  for (const Diagnosis& other : others) {
    const auto is_as_good = [&](const Diagnosis& own) {
      return AreRivals(own, other) && (own.is_known() || !other.is_known());
    };
    if (std::ranges::none_of(diagnoses, is_as_good) && AddDiagnosis(other, diagnoses)) has_learnt = true;
  }
  return has_learnt;
}

}  // namespace tine
