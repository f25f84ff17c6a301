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
constexpr Nanoseconds kBriefRound = kSecond / 10;

constinit Nanoseconds last_change = 0;
constinit int spare_steps = 8;

struct LateDates {
  Nanoseconds latest_true = kNever;
  std::vector<Nanoseconds> times;  // Those that are later, in order and each once.
  Nanoseconds begin = 0;
  Nanoseconds gap = 1;
};
constinit LateDates late;

// Those that went in the second of the last change, each with its file's last change.
std::map<std::pair<std::uint64_t, std::string>, Nanoseconds>& NamesGone() {
  static std::map<std::pair<std::uint64_t, std::string>, Nanoseconds> names;
  return names;
}

struct Step {
  Nanoseconds to = 0;   // The date.
  Nanoseconds sum = 0;  // Of all steps, with this one.
};
constinit std::vector<Step> steps;

// The clock as it stood at that date. A step for one file must not make another's round look long.
Nanoseconds ClockAt(Nanoseconds date) {
  const auto next = std::ranges::upper_bound(steps, date, {}, &Step::to);
  return next == steps.begin() ? date : date - std::prev(next)->sum;
}

bool WasAllCounted(Nanoseconds since) { return LastUncountedWork() < ClockAt(since); }

void StepPastLastChange() {
  if (Today() / kSecond != last_change / kSecond) return;
  test_clock.steps += kSecond - Today() % kSecond;
  steps.push_back({Today(), test_clock.steps});
}

// By a process that is still running. Zero if none has.
Nanoseconds LastReadingOfCalendar() {
  Nanoseconds last = 0;
  for (const auto& [id, process] : AllProcesses()) {
    if (!process->has_ended()) last = std::max(last, process->last_read_calendar);
  }
  return last;
}

// `since` is the date of the file's last change. A script that times itself would lose a second in each round of a
// loop. So its rounds are counted, and brief ones share their second, as on Linux: at once if each reads the calendar,
// and otherwise after the first few.
void StepCalendar(Nanoseconds since) {
  if (const Nanoseconds reading = LastReadingOfCalendar(); reading != 0) {
    const bool is_polled = reading > since;
    const Nanoseconds longest = is_polled ? kSecond : kBriefRound;
    CountWorkFor(longest);
    const bool is_brief = WasAllCounted(since) && test_clock.now - ClockAt(since) < longest;
    if (is_brief && (is_polled || spare_steps == 0)) return;
    if (is_brief) --spare_steps;
  }
  StepPastLastChange();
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

void DateLateFiles(Nanoseconds latest_true, Nanoseconds begin, Nanoseconds end) {
  late = {latest_true, TimesInImagesAfter(latest_true), begin};
  late.gap = std::min(kSecond, (end - begin) / (late.times.size() + 1));
}

Nanoseconds DateOfImageTime(Nanoseconds time) {
  if (time <= late.latest_true) return time;
  return late.begin + (std::ranges::upper_bound(late.times, time) - late.times.begin()) * late.gap;
}

Nanoseconds ImageTimeOfDate(Nanoseconds date) {
  if (date <= late.begin) return date;
  const std::uint64_t rank = (date - late.begin - 1) / late.gap;
  return rank < late.times.size() ? late.times[rank] : std::max(date, NewestTimeInImages() + 1);
}

Nanoseconds DateChange() {
  if (Today() / kSecond != last_change / kSecond) NamesGone().clear();
  return last_change = Today();
}

Nanoseconds DateChangeOf(Inode& inode) {
  const CacheSigns signs = std::exchange(inode.cache_signs, {});
  if (signs.may_be_cached()) {
    StepCalendar(inode.changed);
  } else if (signs.was_read) {  // Its time may yet be compared with that of what was made from it.
    if (!WasAllCounted(inode.changed)) StepPastLastChange();
    if (test_clock.has_told_calendar) CountWorkFor(LastReadingOfCalendar() > inode.changed ? kSecond : kBriefRound);
  }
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
