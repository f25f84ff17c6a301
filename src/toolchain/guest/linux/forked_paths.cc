#include "toolchain/guest/linux/forked_paths.h"

#include <sys/syscall.h>

#include <cstring>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/working_folder.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

long OpenAt(int folder, const char* path, int flags, mode_t mode) {
  return *AnswerPathCall({SYS_openat, {folder, reinterpret_cast<long>(path), flags, mode}});
}

}  // namespace

// Null if the path names nothing, or may name one of the process's own descriptors.
ForkedPaths::Use* ForkedPaths::Add(int folder, const char* path) {
  if (path == nullptr || *path == '\0') return nullptr;
  PrivateString whole = path;
  if (!whole.starts_with('/')) {
    const OpenFile* open = folder == AT_FDCWD ? nullptr : FileOf(folder);
    if (folder != AT_FDCWD && open == nullptr) return nullptr;
    whole = (open != nullptr ? open->file().path : WorkingFolder()) + "/" + whole;
  }
  if (whole.starts_with("/dev/") || whole.starts_with("/proc/")) return nullptr;
  if (count_ == uses_.size() || whole.size() >= PATH_MAX) {
    Refuse("using over " + NumberText(uses_.size()) + " paths, or a very long one, between a fork and its exec",
           "open the files before the fork");
  }
  Use& use = uses_[count_++];
  use.opened = {};
  use.is_new = false;
  std::memcpy(use.path.data(), whole.c_str(), whole.size() + 1);
  return &use;
}

long ForkedPaths::Open(int folder, const char* path, int flags, mode_t mode) {
  Use* use = Add(folder, path);
  const bool was_stored = use != nullptr && Find(folder, path).kind == FileKind::kStored;
  const long descriptor = OpenAt(folder, path, flags, mode);
  if (use == nullptr || descriptor < 0) return descriptor;
  const OpenFile& open = *FileOf(static_cast<int>(descriptor));
  use->opened = open.opened();
  use->flags = flags;
  use->mode = mode;
  use->mask = ExchangeUmask(0);
  ExchangeUmask(use->mask);
  use->is_new = !was_stored && open.file().kind == FileKind::kStored && !IsUnlinked(open.file().path);
  return descriptor;
}

Answer ForkedPaths::Note(const SystemCall& call) {
  const auto [a, b, c, d, e, f] = call.arguments;
  const auto path = SystemCall::As<const char*>;
  switch (call.number) {
    case SYS_openat:
      return Open(static_cast<int>(a), path(b), static_cast<int>(c), static_cast<mode_t>(d));
    case SYS_open:
      return Open(AT_FDCWD, path(a), static_cast<int>(b), static_cast<mode_t>(c));
    case SYS_creat:
      return Open(AT_FDCWD, path(a), O_CREAT | O_WRONLY | O_TRUNC, static_cast<mode_t>(b));
    case SYS_newfstatat:
      Add(static_cast<int>(a), path(b));
      return std::nullopt;
    case SYS_access:
    case SYS_chdir:
      Add(AT_FDCWD, path(a));
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

void ForkedPaths::RemoveNewFiles() const {
  for (const Use& use : std::span(uses_).first(count_)) {
    if (use.is_new) RemoveFile(StoredNameOf(Find(AT_FDCWD, use.path.data()).path));
  }
}

PrivateMap<Moment, SharedFile> ForkedPaths::Repeat() const {
  PrivateMap<Moment, SharedFile> files;
  PrivateVector<long> descriptors;  // Until the end, so that they follow a file that a later open replaces.
  for (const Use& use : std::span(uses_).first(count_)) {
    if (use.opened == Moment{}) {
      Find(AT_FDCWD, use.path.data());
      continue;
    }
    const mode_t mask = ExchangeUmask(use.mask);
    const long descriptor = OpenAt(AT_FDCWD, use.path.data(), use.flags, use.mode);
    ExchangeUmask(mask);
    if (descriptor < 0) {
      FailTask(PrivateString("cannot open ") + use.path.data() +
               " for a tool: " + strerrordesc_np(static_cast<int>(-descriptor)));
    }
    files[use.opened] = FileOpenedAt(OpenedAt(static_cast<int>(descriptor)));
    descriptors.push_back(descriptor);
  }
  for (const long descriptor : descriptors) AnswerDescriptorCall({SYS_close, {descriptor}});
  return files;
}

}  // namespace tine::guest
