#include "toolchain/kernel/files/dates.h"

#include <algorithm>
#include <set>
#include "toolchain/kernel/core/layout.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/stopwatch.h"

namespace tine::kernel {
namespace {

constexpr std::uint64_t kMostComparedBytes = 4 * kMiB;

constinit Nanoseconds last_change = 0;

// In order, and each once.
const std::vector<Nanoseconds>& LateTimes() {
  static const std::vector<Nanoseconds> times = TimesInImagesAfter(kLatestDateOfImage);
  return times;
}

Nanoseconds GapOfLateDates() {
  return std::min(kSecond, (kEarliestStart - kLatestDateOfImage) / (LateTimes().size() + 1));
}

// Those that went in the second of the last change, each with its file's last change.
std::map<std::pair<std::uint64_t, std::string>, Nanoseconds>& NamesGone() {
  static std::map<std::pair<std::uint64_t, std::string>, Nanoseconds> names;
  return names;
}

// A loop that runs until some time would lose a second in each round. If its work was counted, it needs no step.
bool IsInTimedLoop(Nanoseconds since) {
  return std::ranges::any_of(AllProcesses(), [&](const auto& entry) {
    return !entry.second->has_ended() && entry.second->last_read_calendar > since;
  });
}

// `since` is the date of the file's last change.
void StepCalendar(Nanoseconds since) {
  if (IsInTimedLoop(since)) {
    CountNextSecond();
    if (LastUncountedWork() + test_clock.steps < since) return;
  }
  if (Today() / kSecond == last_change / kSecond) test_clock.steps += kSecond - Today() % kSecond;
}

bool CanCompare(const Inode& file) { return file.contents.size() <= kMostComparedBytes; }

std::uint64_t FingerprintOf(const Contents& contents) {
  std::uint64_t hash = 0;
  std::vector<std::uint64_t> words(8192);
  const std::span bytes(reinterpret_cast<char*>(words.data()), words.size() * sizeof hash);
  for (std::uint64_t done = 0; done < contents.size(); done += bytes.size()) {
    const std::uint64_t count = contents.Read(done, bytes);
    for (std::size_t i = 0; i * sizeof hash < count; ++i) hash = Mix(hash, words[i]);
  }
  return hash;
}

}  // namespace

Nanoseconds DateOfImageTime(Nanoseconds time) {
  if (time <= kLatestDateOfImage) return time;
  return kLatestDateOfImage + (std::ranges::upper_bound(LateTimes(), time) - LateTimes().begin()) * GapOfLateDates();
}

Nanoseconds ImageTimeOfDate(Nanoseconds date) {
  if (date <= kLatestDateOfImage) return date;
  const std::uint64_t rank = (date - kLatestDateOfImage - 1) / GapOfLateDates();
  if (rank < LateTimes().size()) return LateTimes()[rank];
  return std::max(date, NewestTimeInImages() + 1);
}

Nanoseconds DateChange() {
  if (Today() / kSecond != last_change / kSecond) NamesGone().clear();
  return last_change = Today();
}

Nanoseconds DateChangeOf(Inode& inode) {
  if (std::exchange(inode.cache_signs, {}).may_be_cached()) StepCalendar(inode.changed);
  return DateChange();
}

void NoteNameGone(const Inode& folder, const std::string& name, const Inode& file) {
  DateChange();
  if (file.cache_signs.may_be_cached()) NamesGone()[{folder.number, name}] = file.changed;
}

void NoteNameTaken(const Inode& folder, const std::string& name, Inode& file) {
  const auto gone = NamesGone().extract({folder.number, name});
  if (!gone || !S_ISREG(file.mode) || file.cache_signs.was_given_its_time) return;
  const Nanoseconds second = Today() / kSecond;
  if (file.modified / kSecond != second || file.modified < gone.mapped()) return;
  StepCalendar(gone.mapped());
  if (Today() / kSecond != second) file.NoteModified();
}

std::shared_ptr<MappedWrites> MappedWrites::Of(const InodePointer& file) {
  std::shared_ptr<MappedWrites> writes = file->mapped_writes.lock();
  if (!writes) file->mapped_writes = writes = std::make_shared<MappedWrites>(file);
  if (!CanCompare(*file)) file->NoteModified();
  return writes;
}

MappedWrites::MappedWrites(InodePointer file) : file_(std::move(file)), writer_(file_->contents.NoteSharedWriter()) {
  if (CanCompare(*file_)) fingerprint_ = FingerprintOf(file_->contents);
}

void MappedWrites::Look() {
  if (!CanCompare(*file_)) return;
  const std::uint64_t fingerprint = FingerprintOf(file_->contents);
  if (std::exchange(fingerprint_, fingerprint) != fingerprint) file_->NoteModified();
}

void MappedWrites::Sync() { CanCompare(*file_) ? Look() : file_->NoteModified(); }

}  // namespace tine::kernel
