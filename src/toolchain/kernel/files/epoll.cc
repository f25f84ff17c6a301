#include <sys/epoll.h>
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

class Epoll : public File {
 public:
  Epoll() : File("anon_inode:[eventpoll]", O_RDWR) {}

  Kind kind() const override { return Kind::kEpoll; }
  std::uint32_t Events() const override {
    return std::ranges::any_of(watches_, [](const Watch& watch) { return watch.Ready() != 0; }) ? POLLIN : 0;
  }
  std::uint64_t Wakeups(std::uint32_t /*events*/) const override {
    std::uint64_t sum = 0;
    for (const Watch& watch : watches_) {
      if (const FilePointer file = watch.file.lock()) sum += file->Wakeups(watch.event.events);
    }
    return sum;
  }

  CallResult Change(int operation, int descriptor, const FilePointer& file, epoll_event event) {
    std::erase_if(watches_, [](const Watch& watch) { return watch.file.expired(); });
    const auto found = std::ranges::find_if(
        watches_, [&](const Watch& watch) { return watch.descriptor == descriptor && watch.file.lock() == file; });
    event.events |= EPOLLERR | EPOLLHUP;
    if (operation == EPOLL_CTL_ADD) {
      if (found != watches_.end()) return Error(EEXIST);
      if (IsReachedFrom(*file)) return Error(ELOOP);
      watches_.push_back({descriptor, file, event});
      return 0;
    }
    if (operation != EPOLL_CTL_MOD && operation != EPOLL_CTL_DEL) return Error(EINVAL);
    if (found == watches_.end()) return Error(ENOENT);
    *found = {descriptor, file, event};
    if (operation == EPOLL_CTL_DEL) watches_.erase(found);
    return 0;
  }

  CallResult Collect(User<epoll_event> to, int most) {
    int count = 0;
    auto watch = watches_.begin();
    for (; watch != watches_.end() && count < most; ++watch) {
      const std::uint32_t events = watch->Ready();
      if (events == 0) continue;
      TRY((to + count++).Store({events, watch->event.data}));
      if ((watch->event.events & EPOLLET) != 0)
        watch->reported_wakeups = watch->file.lock()->Wakeups(watch->event.events);
      if ((watch->event.events & EPOLLONESHOT) != 0) watch->event.events = 0;
    }
    std::ranges::rotate(watches_, watch);  // Those that there was no room for come first next time.
    return count;
  }

 private:
  struct Watch {
    std::uint32_t Ready() const {
      const FilePointer watched = file.lock();
      return !watched || reported_wakeups == watched->Wakeups(event.events)
                 ? 0
                 : watched->EventsByAllNames() & event.events;
    }

    int descriptor = 0;
    std::weak_ptr<File> file;
    epoll_event event{};
    std::optional<std::uint64_t> reported_wakeups;
  };

  bool IsReachedFrom(const File& file) const {
    return &file == this || (file.kind() == Kind::kEpoll &&
                             std::ranges::any_of(static_cast<const Epoll&>(file).watches_, [&](const Watch& watch) {
                               return !watch.file.expired() && IsReachedFrom(*watch.file.lock());
                             }));
  }

  std::vector<Watch> watches_;
};

CallResult EpollCreate1(int flags) {
  return (flags & ~EPOLL_CLOEXEC) != 0 ? Error(EINVAL) : Install(std::make_shared<Epoll>(), flags);
}
CallResult EpollCreate(int size) { return size <= 0 ? Error(EINVAL) : EpollCreate1(0); }

CallResult EpollCtl(int epoll_descriptor, int operation, int descriptor, User<epoll_event> given) {
  const epoll_event event = operation == EPOLL_CTL_DEL ? epoll_event{} : TRY(given.Load());
  const FilePointer epoll = TRY(FileOf(epoll_descriptor));
  const FilePointer file = TRY(FileOf(descriptor));
  if (!file->can_wait()) return Error(EPERM);
  if (epoll == file || epoll->kind() != File::Kind::kEpoll) return Error(EINVAL);
  return static_cast<Epoll&>(*epoll).Change(operation, descriptor, file, event);
}

CallResult AwaitEvents(int descriptor, User<epoll_event> to, int most, std::optional<Nanoseconds> timeout, Address mask,
                       std::uint64_t mask_size) {
  if (most <= 0) return Error(EINVAL);
  const FilePointer epoll = TRY(FileOfCall(descriptor));
  if (epoll->kind() != File::Kind::kEpoll) return Error(EINVAL);
  TRY(SetMaskForCall(mask, mask_size));
  if (timeout) SetDeadline(*timeout);
  const long count = TRY(static_cast<Epoll&>(*epoll).Collect(to, most));
  if (count > 0 || IsPastDeadline()) return count;
  return WaitUntil([epoll] { return epoll->Events() != 0; }, OnSignal::kFails);
}

CallResult EpollPwait(int descriptor, User<epoll_event> to, int most, int milliseconds, Address mask,
                      std::uint64_t mask_size) {
  const auto timeout = milliseconds >= 0 ? std::optional<Nanoseconds>(milliseconds * (kSecond / 1000)) : std::nullopt;
  return AwaitEvents(descriptor, to, most, timeout, mask, mask_size);
}

CallResult EpollPwait2(int descriptor, User<epoll_event> to, int most, User<timespec> given, Address mask,
                       std::uint64_t mask_size) {
  std::optional<Nanoseconds> timeout;
  if (given) timeout = TRY(ToNanoseconds(TRY(given.Load())));
  return AwaitEvents(descriptor, to, most, timeout, mask, mask_size);
}

CallResult EpollWait(int descriptor, User<epoll_event> to, int most, int milliseconds) {
  return EpollPwait(descriptor, to, most, milliseconds, 0, 0);
}

}  // namespace

void AddEpollCalls(CallTable& table) {
  table.Add<EpollCreate>(SYS_epoll_create);
  table.Add<EpollCreate1>(SYS_epoll_create1);
  table.Add<EpollCtl>(SYS_epoll_ctl);
  table.Add<EpollWait>(SYS_epoll_wait);
  table.Add<EpollPwait>(SYS_epoll_pwait);
  table.Add<EpollPwait2>(SYS_epoll_pwait2);
}

}  // namespace tine::kernel
