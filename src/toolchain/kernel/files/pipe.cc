#include "toolchain/kernel/files/pipe.h"

#include <sys/ioctl.h>
#include <bit>
#include <deque>
#include <set>
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/process/calls.h"

namespace tine::kernel {
namespace {

// It fills up as Linux's does: by the page.
struct Pipe {
  struct Page {
    std::string bytes;
    std::size_t taken = 0;
  };

  bool is_full() const { return pages.size() >= most_pages; }
  std::uint64_t size() const {
    std::uint64_t bytes = 0;
    for (const Page& page : pages) bytes += page.bytes.size() - page.taken;
    return bytes;
  }

  std::deque<Page> pages;
  std::size_t most_pages = 16;
  int readers = 0, writers = 0;
  std::uint64_t readers_ever = 0, writers_ever = 0;
  WakeupCounts wakeups;
  std::set<int> consumers;  // The processes that have read it, by themselves or through a descendant.
  // Those that it was redirected to: each that opened it to read, or first made an end of it their stdin.
  std::set<int> takers;
  bool is_output = false;  // Some output was redirected to it, or it has been written.
};

class PipeEnd : public File {
 public:
  PipeEnd(const InodePointer& inode, int flags)
      : File(inode, flags),
        pipe_(std::static_pointer_cast<Pipe>(inode->user.lock())),
        needs_partner_(static_cast<bool>(inode->parent)) {
    if (!pipe_) inode->user = pipe_ = std::make_shared<Pipe>();
    // A partner that is there now counts as one that has come.
    readers_before_ = pipe_->readers_ever - pipe_->readers;
    writers_before_ = pipe_->writers_ever - pipe_->writers;
    is_first_end_ = !needs_partner_ && (is_readable() ? pipe_->readers_ever : pipe_->writers_ever) == 0;
    Count(1);
    pipe_->readers_ever += is_readable() ? 1 : 0;
    pipe_->writers_ever += is_writable() ? 1 : 0;
  }
  ~PipeEnd() override { Count(-1); }

  Kind kind() const override { return Kind::kPipe; }
  Pipe& pipe() const { return *pipe_; }
  bool has_had_partner() const {
    if (!needs_partner_) return true;
    return is_readable() ? pipe_->writers_ever != writers_before_ : pipe_->readers_ever != readers_before_;
  }

  void NoteRedirection(int number) {
    const bool is_opened = !std::exchange(has_descriptor_, true);
    if (is_opened && is_first_end_) return;
    const bool becomes_stdin = number == 0 && !std::exchange(has_been_stdin_, true);
    if (is_readable() && (is_opened || becomes_stdin)) pipe_->takers.insert(ThisProcess().id);
    pipe_->is_output |= is_writable();
  }

  CallResult Read(Buffers& to, Offset /*offset*/) override {
    if (to.wanted() == 0) return 0;
    const Process* reader = &ThisProcess();
    while (reader != nullptr && pipe_->consumers.insert(reader->id).second) reader = reader->parent;
    if (pipe_->pages.empty()) return pipe_->writers > 0 ? Error(EAGAIN) : CallResult(0);
    TRY(to.Limit(1));
    if (pipe_->is_full()) ++pipe_->wakeups.output;
    long count = 0;
    while (to.size() > 0 && !pipe_->pages.empty()) {
      Pipe::Page& page = pipe_->pages.front();
      const std::string_view bytes = std::string_view(page.bytes).substr(page.taken, to.size());
      to.Put(bytes);
      count += bytes.size();
      if ((page.taken += bytes.size()) == page.bytes.size()) pipe_->pages.pop_front();
    }
    return count;
  }

  CallResult Write(Buffers& from, Offset /*offset*/) override {
    if (from.wanted() == 0) return 0;
    if (pipe_->readers == 0) return FailAsBrokenPipe();
    const std::uint64_t size = TRY(from.Limit(from.wanted()));
    if (const std::uint64_t odd = size % kPageBytes; ThisCall().done == 0 && !pipe_->pages.empty()) {
      if (std::string& last = pipe_->pages.back().bytes; last.size() + odd <= kPageBytes) last += from.Take(odd);
    }
    while (from.size() > 0 && !pipe_->is_full()) pipe_->pages.push_back({from.Take(std::min(from.size(), kPageBytes))});
    if (from.size() == size) return Error(EAGAIN);
    ++pipe_->wakeups.input;
    pipe_->is_output = true;
    if (inode()->parent) inode()->NoteModified();
    return size - from.size();
  }

  CallResult Control(std::uint32_t request, Address argument) override {
    return request == FIONREAD ? User<int>{argument}.Store(pipe_->size()) : Error(ENOTTY);
  }

  std::uint32_t Events() const override {
    std::uint32_t events = 0;
    if (is_readable())
      events |= (pipe_->pages.empty() ? 0 : POLLIN) | (pipe_->writers == 0 && has_had_partner() ? POLLHUP : 0);
    if (is_writable()) events |= (pipe_->is_full() ? 0 : POLLOUT) | (pipe_->readers == 0 ? POLLERR : 0);
    return events;
  }
  std::uint64_t Wakeups(std::uint32_t events) const override { return pipe_->wakeups.For(events); }

 private:
  void Count(int change) const {
    if (is_readable()) pipe_->readers += change;
    if (is_writable()) pipe_->writers += change;
    if (pipe_->readers == 0 || pipe_->writers == 0) ++pipe_->wakeups.any;
  }

  std::shared_ptr<Pipe> pipe_;
  bool needs_partner_;  // A pipe with no name had both ends from the start.
  std::uint64_t readers_before_ = 0, writers_before_ = 0;
  bool is_first_end_ = false;  // One of the two that `pipe` makes.
  bool has_descriptor_ = false, has_been_stdin_ = false;
};

}  // namespace

Result<FilePointer> OpenPipe(const InodePointer& inode, int flags) {
  FilePointer& file = ThisCall().file;
  if (!file) file = std::make_shared<PipeEnd>(inode, flags);
  const auto* const end = static_cast<PipeEnd*>(file.get());
  if (end->has_had_partner() || !inode->parent) return file;  // A pipe with no name never waits.
  if ((flags & O_NONBLOCK) != 0) return end->is_readable() ? Result<FilePointer>(file) : Error(ENXIO);
  return WaitUntil([end] { return end->has_had_partner(); });
}

CallResult Pipe2(Address numbers, int flags) {
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK)) != 0) return Error(EINVAL);
  const InodePointer inode = Inode::Make(S_IFIFO | 0600);
  inode->name = Text("pipe:[", inode->number, "]");
  const FilePointer reader = std::make_shared<PipeEnd>(inode, O_RDONLY | (flags & O_NONBLOCK));
  return InstallPair(reader, std::make_shared<PipeEnd>(inode, O_WRONLY | (flags & O_NONBLOCK)), flags, numbers);
}

std::string PeekAtPipe(const File& file, std::uint64_t most) {
  std::string bytes;
  if (file.kind() != File::Kind::kPipe) return bytes;
  for (const Pipe::Page& page : static_cast<const PipeEnd&>(file).pipe().pages)
    bytes += std::string_view(page.bytes).substr(page.taken, most - bytes.size());
  return bytes;
}

bool HasNoWriter(const File& file) {
  if (file.kind() != File::Kind::kPipe) return (file.Events() & POLLHUP) != 0;
  return static_cast<const PipeEnd&>(file).pipe().writers == 0;
}

void NoteRedirection(File& file, int number) {
  if (file.kind() == File::Kind::kPipe) static_cast<PipeEnd&>(file).NoteRedirection(number);
}

bool IsInputOf(const File& file, int process) {
  const Pipe& pipe = static_cast<const PipeEnd&>(file).pipe();
  if (pipe.consumers.contains(process)) return true;
  // A server whose parent only kept the other end, as with Python's stdin=PIPE, has no work to finish.
  if (pipe.takers.contains(process)) return pipe.is_output;
  return pipe.takers.empty() && pipe.consumers.empty() && !pipe.pages.empty();
}

std::uint64_t RoomInPipe(const File& file) {
  const Pipe& pipe = static_cast<const PipeEnd&>(file).pipe();
  return pipe.is_full() ? 0 : (pipe.most_pages - pipe.pages.size()) * kPageBytes;
}

CallResult ControlPipeSize(File& file, int request, std::uint64_t size) {
  if (file.kind() != File::Kind::kPipe) return Error(EBADF);
  Pipe& pipe = static_cast<PipeEnd&>(file).pipe();
  if (request == F_SETPIPE_SZ) {
    if (size > kMiB) return Error(EPERM);
    const std::size_t pages = std::bit_ceil(PageEnd(size) / kPageBytes);
    if (pages < pipe.pages.size()) return Error(EBUSY);
    pipe.most_pages = pages;
    ++pipe.wakeups.output;
  }
  return pipe.most_pages * kPageBytes;
}

}  // namespace tine::kernel
