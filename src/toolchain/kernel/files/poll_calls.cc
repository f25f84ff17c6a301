// poll and select.

#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

using Watches = std::vector<std::pair<FilePointer, std::uint32_t>>;

constexpr std::uint32_t kAlways = POLLERR | POLLHUP;

CallResult WaitForAny(Watches watches) {
  return WaitUntil(
      [watches = std::move(watches)] {
        return std::ranges::any_of(
            watches, [](const auto& watch) { return (watch.first->EventsByAllNames() & watch.second) != 0; });
      },
      OnSignal::kFails);
}

// Runs a call whose timeout is in the command's memory, and is then replaced by the time that is left.
template <class Time>
CallResult WithTimeout(User<Time> timeout, Time (*convert)(Nanoseconds), const auto& call) {
  if (timeout && !ThisCall().is_repeated) SetDeadline(TRY(ToNanoseconds(TRY(timeout.Load()))));
  const CallResult result = call();
  if (timeout && ThisCall().deadline != kNever) std::ignore = timeout.Store(convert(TimeToDeadline()));
  return result;
}

CallResult PollUntilDeadline(User<pollfd> list, std::uint32_t count) {
  if (count > ThisProcess().limits[RLIMIT_NOFILE].rlim_cur) return Error(EINVAL);
  Watches watches;
  long ready = 0;
  for (std::uint32_t i = 0; i < count; ++i) {
    pollfd entry = TRY((list + i).Load());
    const Result<FilePointer> file = FileOf(entry.fd);
    if (file) watches.emplace_back(*file, static_cast<std::uint16_t>(entry.events) | kAlways);
    entry.revents = entry.fd < 0 ? 0 : !file ? POLLNVAL : (*file)->EventsByAllNames() & watches.back().second;
    TRY((list + i).Store(entry));
    if (entry.revents != 0) ++ready;
  }
  return ready > 0 || IsPastDeadline() ? ready : WaitForAny(std::move(watches));
}

CallResult Poll(User<pollfd> list, std::uint32_t count, int milliseconds) {
  if (milliseconds >= 0) SetDeadline(milliseconds * (kSecond / 1000));
  return PollUntilDeadline(list, count);
}

CallResult Ppoll(User<pollfd> list, std::uint32_t count, User<timespec> timeout, Address mask,
                 std::uint64_t mask_size) {
  TRY(SetMaskForCall(mask, mask_size));
  return WithTimeout(timeout, ToTimespec, [&] { return PollUntilDeadline(list, count); });
}

CallResult SelectUntilDeadline(int count, const std::array<Address, 3>& sets) {
  constexpr std::array<std::uint32_t, 3> kEvents = {POLLIN | kAlways, POLLOUT | POLLERR, POLLPRI};
  if (count < 0) return Error(EINVAL);
  // Linux looks no further than its table goes.
  const std::size_t words = (std::min(count, std::max(ThisProcess().descriptors.end(), 1024)) + 63) / 64;
  std::array<std::vector<std::uint64_t>, 3> bits;
  Watches watches;
  long ready = 0;
  for (std::size_t set = 0; set < sets.size(); ++set) {
    if (sets[set] == 0) continue;
    bits[set].resize(words);
    TRY(CopyFromUser(bits[set].data(), sets[set], 8 * words));
    for (std::size_t word = 0; word < words; ++word) {
      for (std::uint64_t left = std::exchange(bits[set][word], 0); left != 0; left &= left - 1) {
        const int descriptor = 64 * word + std::countr_zero(left);
        if (descriptor >= count) break;
        watches.emplace_back(TRY(FileOf(descriptor)), kEvents[set]);
        if ((watches.back().first->Events() & kEvents[set]) == 0) continue;
        bits[set][word] |= left & -left;
        ++ready;
      }
    }
  }
  if (ready == 0 && !IsPastDeadline()) return WaitForAny(std::move(watches));
  for (std::size_t set = 0; set < sets.size(); ++set)
    TRY(CopyToUser(sets[set], bits[set].data(), 8 * bits[set].size()));
  return ready;
}

CallResult Select(int count, Address reads, Address writes, Address others, User<timeval> timeout) {
  if (timeout && !ThisCall().is_repeated) {  // Unlike other calls, it takes more than a second's microseconds.
    const timeval time = TRY(timeout.Load());
    if (time.tv_usec >= 1'000'000)
      TRY(timeout.Store({time.tv_sec + time.tv_usec / 1'000'000, time.tv_usec % 1'000'000}));
  }
  return WithTimeout(timeout, ToTimeval, [&] { return SelectUntilDeadline(count, {reads, writes, others}); });
}

CallResult Pselect6(int count, Address reads, Address writes, Address others, User<timespec> timeout,
                    User<std::array<Address, 2>> mask) {
  if (mask) {
    const auto [address, size] = TRY(mask.Load());
    TRY(SetMaskForCall(address, size));
  }
  return WithTimeout(timeout, ToTimespec, [&] { return SelectUntilDeadline(count, {reads, writes, others}); });
}

}  // namespace

void AddPollCalls(CallTable& table) {
  table.Add<Poll>(SYS_poll);
  table.Add<Ppoll>(SYS_ppoll);
  table.Add<Select>(SYS_select);
  table.Add<Pselect6>(SYS_pselect6);
}

}  // namespace tine::kernel
