// Descriptors that stand for a counter, a timer or signals.

#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/clocks.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

constexpr int kCommonFlags = O_CLOEXEC | O_NONBLOCK;

class Counter : public File {
 public:
  Counter(std::string_view name, int flags) : File(name, O_RDWR | (flags & O_NONBLOCK)) {}

  CallResult Read(Buffers& to, Offset /*offset*/) override {
    if (to.wanted() < sizeof count_) return Error(EINVAL);
    if (count_ == 0) return Error(EAGAIN);
    if (to.size() < sizeof count_) return Error(EFAULT);
    const std::uint64_t taken = is_semaphore_ ? 1 : count_;
    to.Put(BytesOf(taken));
    count_ -= taken;
    ++wakeups_.output;
    return sizeof count_;
  }
  CallResult Seek(long /*offset*/, int /*whence*/) override { return 0; }
  std::uint32_t Events() const override { return count_ > 0 ? POLLIN : 0; }
  std::uint64_t Wakeups(std::uint32_t events) const override { return wakeups_.For(events); }

 protected:
  void Add(std::uint64_t count) {
    count_ += count;
    ++wakeups_.input;
  }

  std::uint64_t count_ = 0;
  bool is_semaphore_ = false;

 private:
  WakeupCounts wakeups_;
};

class EventFile : public Counter {
 public:
  EventFile(std::uint32_t count, int flags) : Counter("anon_inode:[eventfd]", flags) {
    count_ = count;
    is_semaphore_ = (flags & EFD_SEMAPHORE) != 0;
  }

  CallResult Write(Buffers& from, Offset /*offset*/) override {
    std::uint64_t added = 0;
    if (from.wanted() != sizeof added) return Error(EINVAL);
    if (from.size() < sizeof added) return Error(EFAULT);
    from.Take(sizeof added).copy(reinterpret_cast<char*>(&added), sizeof added);
    if (added > kMost) return Error(EINVAL);
    if (added > kMost - count_) return Error(EAGAIN);
    Add(added);
    return sizeof added;
  }
  std::uint32_t Events() const override { return Counter::Events() | (count_ < kMost ? POLLOUT : 0); }

 private:
  static constexpr std::uint64_t kMost = UINT64_MAX - 1;
};

class TimerFile : public Counter {
 public:
  TimerFile(int clock, int flags) : Counter("anon_inode:[timerfd]", flags), clock_(clock) {}

  Kind kind() const override { return Kind::kTimer; }
  itimerspec Get() const { return ToItimerspec(timer_.Get()); }
  Result<itimerspec> Set(const itimerspec& wanted, bool is_absolute) {
    const Timer::Setting setting = TRY(ToSetting(wanted, clock_, is_absolute));
    count_ = 0;
    return ToItimerspec(timer_.Set(setting));
  }

 private:
  const int clock_;
  Timer timer_{[this](std::uint64_t count) { Add(count); }};
};

// It is ready for the signals of the thread that asks.
class SignalFile : public File {
 public:
  explicit SignalFile(int flags) : File("anon_inode:[signalfd]", O_RDWR | (flags & O_NONBLOCK)) {}

  Kind kind() const override { return Kind::kSignals; }
  CallResult Read(Buffers& to, Offset /*offset*/) override {
    if (to.wanted() < sizeof(signalfd_siginfo)) return Error(EINVAL);
    if (to.size() < sizeof(signalfd_siginfo)) return Error(EFAULT);
    long count = 0;
    for (std::optional<siginfo_t> info;
         to.size() >= sizeof(signalfd_siginfo) && (info = TakeSignal(ThisThread(), wanted));) {
      signalfd_siginfo record{.ssi_signo = static_cast<std::uint32_t>(info->si_signo), .ssi_code = info->si_code};
      record.ssi_pid = info->si_pid;
      record.ssi_uid = info->si_uid;
      (info->si_code > 0 ? record.ssi_status : record.ssi_int) = info->si_status;
      if (info->si_code < 0) record.ssi_ptr = reinterpret_cast<Address>(info->si_ptr);
      to.Put(BytesOf(record));
      count += sizeof record;
    }
    return count > 0 ? CallResult(count) : Error(EAGAIN);
  }
  std::uint32_t Events() const override { return (PendingFor(ThisThread()) & wanted) != 0 ? POLLIN : 0; }
  std::uint64_t Wakeups(std::uint32_t /*events*/) const override { return PendingSignals::ever_added; }

  SignalSet wanted = 0;
};

CallResult Eventfd2(std::uint32_t count, int flags) {
  return (flags & ~(kCommonFlags | EFD_SEMAPHORE)) != 0 ? Error(EINVAL)
                                                        : Install(std::make_shared<EventFile>(count, flags), flags);
}
CallResult Eventfd(std::uint32_t count) { return Eventfd2(count, 0); }

CallResult TimerfdCreate(int clock, int flags) {
  if ((flags & ~kCommonFlags) != 0 || (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME))
    return Error(EINVAL);
  return Install(std::make_shared<TimerFile>(clock, flags), flags);
}

Result<TimerFile*> TimerOf(int descriptor) {
  File* const file = TRY(FileOf(descriptor)).get();
  if (file->kind() != File::Kind::kTimer) return Error(EINVAL);
  return static_cast<TimerFile*>(file);
}

CallResult TimerfdSettime(int descriptor, int flags, User<itimerspec> wanted, User<itimerspec> old) {
  return old.StoreUnlessNull(TRY(TRY(TimerOf(descriptor))->Set(TRY(wanted.Load()), (flags & TFD_TIMER_ABSTIME) != 0)));
}
CallResult TimerfdGettime(int descriptor, User<itimerspec> to) { return to.Store(TRY(TimerOf(descriptor))->Get()); }

CallResult Signalfd4(int descriptor, User<SignalSet> set, std::uint64_t set_size, int flags) {
  if (set_size != sizeof(SignalSet) || (flags & ~kCommonFlags) != 0) return Error(EINVAL);
  const SignalSet wanted = TRY(set.Load()) & ~kUnblockable;
  const FilePointer file = descriptor == -1 ? std::make_shared<SignalFile>(flags) : TRY(FileOf(descriptor));
  if (file->kind() != File::Kind::kSignals) return Error(EINVAL);
  static_cast<SignalFile&>(*file).wanted = wanted;
  return descriptor == -1 ? Install(file, flags) : descriptor;
}
CallResult Signalfd(int descriptor, User<SignalSet> set, std::uint64_t set_size) {
  return Signalfd4(descriptor, set, set_size, 0);
}

}  // namespace

void AddEventCalls(CallTable& table) {
  table.Add<Eventfd>(SYS_eventfd);
  table.Add<Eventfd2>(SYS_eventfd2);
  table.Add<TimerfdCreate>(SYS_timerfd_create);
  table.Add<TimerfdSettime>(SYS_timerfd_settime);
  table.Add<TimerfdGettime>(SYS_timerfd_gettime);
  table.Add<Signalfd>(SYS_signalfd);
  table.Add<Signalfd4>(SYS_signalfd4);
}

}  // namespace tine::kernel
