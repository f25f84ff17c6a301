#include "toolchain/guest/linux/pipes.h"

#include <algorithm>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/signals.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

struct Contents {
  PrivateString bytes;
  std::size_t taken = 0;
  std::uint32_t shared_from_depth = 0;         // Its maker's. Changes by deeper tasks reach their parents.
  std::uint32_t tools_depth = abi::kMaxDepth;  // Of the task that gave it to a tool. Those of deeper tasks do not.
  bool has_position = true;

  std::size_t size() const { return bytes.size() - taken; }
};

// What a child has done to an inherited pipe.
struct Change {
  std::uint64_t parents_bytes;  // Those that it still holds. They come first.
  bool took_any = false;        // Of the parent's.
};

constinit Lazy<PrivateMap<PrivateString, Contents>> contents;  // By File::path.
constinit Lazy<PrivateMap<PrivateString, Change>> changed;
constinit std::uint64_t pipes_made = 0;

bool IsOpen(std::string_view path, bool (OpenFile::*can)() const) {
  const auto is_it = [&](const OpenFile* open) { return (open->*can)() && open->file().path == path; };
  return std::ranges::any_of(FilesOfTools(), is_it) || std::ranges::any_of(OpenFiles(), is_it);
}

// Before a change. Null if that concerns no other task.
Change* ChangeOf(const File& pipe) {
  const Contents& held = (*contents)[pipe.path];
  if (task.depth <= held.shared_from_depth || task.depth > held.tools_depth || !task.origin->keeps_heap) return nullptr;
  return &changed->try_emplace(pipe.path, Change{held.size()}).first->second;
}

}  // namespace

long MakePipe(int* descriptors, int flags) {
  if ((flags & O_DIRECT) != 0) return Decline("pipe2 with O_DIRECT", EINVAL);
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK)) != 0) return -EINVAL;
  if (descriptors == nullptr) return -EFAULT;
  if (OpenFiles().size() + 2 > kMaxDescriptors) return -EMFILE;
  std::erase_if(*contents, [](const auto& pipe) {
    return !IsOpen(pipe.first, &OpenFile::can_read) && !IsOpen(pipe.first, &OpenFile::can_write) &&
           !changed->contains(pipe.first);
  });
  const File pipe{FileKind::kPipe, "pipe:" + NumberText(++pipes_made)};
  BeginPipe(pipe);
  descriptors[0] = static_cast<int>(AddDescriptor({pipe, O_RDONLY | flags}));
  descriptors[1] = static_cast<int>(AddDescriptor({pipe, O_WRONLY | flags}));
  return 0;
}

void BeginPipe(const File& pipe) {
  (*contents)[pipe.path] = {.shared_from_depth = task.depth};
  if (changed.made()) changed->erase(pipe.path);
}

std::size_t BytesIn(const File& pipe) {
  if (!HasPositionIn(pipe)) {
    FailTask(
        "a child read from a pipe, so since its join there is no position there: read it in one task, or fork with "
        "only(...)");
  }
  return contents->at(pipe.path).size();
}

bool HasRoomIn(const File& pipe) { return (*contents)[pipe.path].size() < kPipeBytes; }

bool HasReader(const File& pipe) { return IsOpen(pipe.path, &OpenFile::can_read); }
bool HasWriter(const File& pipe) { return IsOpen(pipe.path, &OpenFile::can_write); }

std::size_t TakeFromPipe(const File& pipe, std::span<char> bytes) {
  const std::size_t count = std::min(BytesIn(pipe), bytes.size());
  Contents& held = contents->at(pipe.path);
  held.bytes.copy(bytes.data(), count, held.taken);
  if (Change* change = ChangeOf(pipe); change != nullptr && change->parents_bytes != 0) {
    *change = {change->parents_bytes - std::min(count, change->parents_bytes), /*took_any=*/true};
  }
  held.taken += count;
  if (held.taken > held.bytes.size() / 2) held.bytes.erase(0, std::exchange(held.taken, 0));
  return count;
}

long AddToPipe(const File& pipe, std::span<const char> bytes) {
  if (!HasReader(pipe)) {
    SendSignal({.si_signo = SIGPIPE, .si_code = SI_USER});
    return -EPIPE;
  }
  ChangeOf(pipe);
  (*contents)[pipe.path].bytes.append(bytes.data(), bytes.size());
  return std::ssize(bytes);
}

void NoteTookReadAhead(const File& pipe) {
  if (Change* change = ChangeOf(pipe)) change->took_any = true;
}

bool HasPositionIn(const File& pipe) { return (*contents)[pipe.path].has_position; }

void NoteIsTools(const File& pipe) {
  std::uint32_t& depth = (*contents)[pipe.path].tools_depth;
  depth = std::min(depth, task.depth);
}

void InheritPipes() {
  if (changed.made()) changed = {};
}

PrivateVector<char> PipeChanges() {
  PrivateVector<char> records;
  if (!changed.made()) return records;
  for (const auto& [path, change] : *changed) {
    const Contents& held = contents->at(path);
    const std::string_view added = std::string_view(held.bytes).substr(held.taken + change.parents_bytes);
    const std::uint64_t took_any = change.took_any ? 1 : 0;
    if (added.empty() && !change.took_any) continue;
    AppendText(records, path);
    AppendText(records, added);
    Append(records, std::span(&took_any, 1));
  }
  return records;
}

void AdoptPipeChanges(std::span<const char> changes) {
  while (!changes.empty()) {
    const File pipe = {FileKind::kPipe, PrivateString(ConsumeText(changes))};
    const std::string_view added = ConsumeText(changes);
    const bool took_any = Consume<std::uint64_t>(changes, 1).front() != 0;
    if (!HasReader(pipe) && ChangeOf(pipe) == nullptr) continue;
    if (Change* own = ChangeOf(pipe)) own->took_any |= took_any;
    contents->at(pipe.path).bytes.append(added);
    if (!took_any) continue;
    contents->at(pipe.path).has_position = false;
    for (const OpenFile* open : OpenFiles()) {
      if (open->can_read() && open->file().path == pipe.path) DropWhatWasReadAhead(open->opened());
    }
  }
}

}  // namespace tine::guest
