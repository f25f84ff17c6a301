#include "toolchain/kernel/process/start_of_clock.h"

#include <sys/stat.h>
#include <charconv>
#include "abi/passed_names.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/dates.h"
#include "toolchain/kernel/files/images.h"

namespace tine::kernel {
namespace {

// The starts of 2033 and 2034. The clock starts after real files' times, since caches such as Python's hold those
// exactly.
constexpr Nanoseconds kLatestTrueDate = 1'988'150'400 * kSecond;
constexpr Nanoseconds kEarliestStart = 2'019'686'400 * kSecond;
constexpr Nanoseconds kLeastTimeSinceBoot = 1000 * kSecond;
// A link in /proc, which the kernel's own folder covers. Its target is the second in which `before` ended.
constexpr std::string_view kEndOfBefore = "tine-end-of-before";

bool IsAfterBench() { return (launch().options & abi::command::kIsAfterBench) != 0; }

// Zero if there was no `before`.
Nanoseconds EndOfBefore(int image) {
  for (std::uint64_t number = 0; number < HeaderOf(image).entry_count; ++number) {
    const abi::ImageEntry& entry = EntryOf(image, number);
    if (!S_ISLNK(entry.mode) || TextOf(image, entry.name_offset, entry.name_bytes) != kEndOfBefore) continue;
    const std::string_view text = TextOf(image, entry.start, entry.size);
    std::uint64_t seconds = 0;
    std::from_chars(text.begin(), text.end(), seconds);
    return (seconds + 1) * kSecond;
  }
  return 0;
}

// The last image has what the earlier parts left. That is dated between the two steps, which have a second for each
// file.
void GoOnFromBefore() {
  const int last = static_cast<int>(launch().image_count) - 1;
  Nanoseconds newest_packed = 0;
  for (int image = 0; image < last; ++image) newest_packed = std::max(newest_packed, HeaderOf(image).newest_time_ns);
  const Nanoseconds begin = std::max(test_clock.now / kSecond * kSecond, EndOfBefore(last));
  const Nanoseconds end = begin + (HeaderOf(last).entry_count + 1) * kSecond;
  DateLateFiles(std::min(newest_packed, kLatestTrueDate), begin, end);
  test_clock.now = end + test_clock.now % kSecond;
}

}  // namespace

void StartClock() {
  // Many tests seed themselves from the second. So seeds share one only if their low 26 bits are alike, and it has only
  // just begun.
  const std::uint64_t seconds = launch().seed * 0x9e37'79b9 % (1 << 26);  // Up to two years.
  const Nanoseconds offset = seconds * kSecond + Mix(Mix(0, launch().seed), 0) % (kSecond / 20);
  test_clock.now = kEarliestStart + offset;
  test_clock.boot = test_clock.now - kLeastTimeSinceBoot - offset % (3600 * kSecond);
  IsAfterBench() ? GoOnFromBefore() : DateLateFiles(kLatestTrueDate, kLatestTrueDate, kEarliestStart);
}

void PassClockOn() {
  if ((launch().options & abi::command::kPassesFilesOn) == 0 || IsAfterBench()) return;
  std::string text;
  abi::PassedName{abi::PassedName::Kind::kLink, Text("/proc/", kEndOfBefore), Text(Today() / kSecond)}.AppendTo(text);
  SendToNode(MessageKind::kPassedName, text);
}

}  // namespace tine::kernel
