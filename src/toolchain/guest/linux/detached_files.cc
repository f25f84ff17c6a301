#include "toolchain/guest/linux/detached_files.h"

#include "toolchain/guest/exit.h"

namespace tine::guest {
namespace {

struct Detached {
  SharedFile open;
  File file;
  abi::Stream stream;
  std::uint64_t size_bytes;  // At the fork.
  bool may_have_text = false;

  bool is_stream() const { return open->file().kind == FileKind::kText; }
};
constinit Lazy<PrivateVector<Detached>> detached;

std::span<Detached> All() { return detached.made() ? std::span(*detached) : std::span<Detached>(); }

[[noreturn]] void FailAsDetached(const File& file) {
  FailTask(file.Name() +
           " was stdout or stderr at a fork, so the child's text reaches it only at the join: read it after that, or "
           "let the child open a log of its own");
}

}  // namespace

void Detach(const SharedFile& open, abi::Stream stream) {
  detached->push_back({open, open->file(), stream, open->file().Size()});
  open->Redirect({FileKind::kText, "/dev/stdout", {}, stream});
}

bool HasDetachedFiles() { return !All().empty(); }

void NoteText(abi::Stream stream) {
  for (Detached& one : All()) one.may_have_text |= one.stream == stream;
}

void NoteJoinForDetached() {
  for (Detached& one : All()) one.may_have_text |= one.is_stream();
  for (const Detached& one : All()) {
    if (one.is_stream() && one.file.Size() != one.size_bytes) Reattach(one.file.path);
  }
}

void Reattach(std::string_view path) {
  for (const Detached& one : All()) {
    if (!one.is_stream() || !one.file.is_output() || one.file.path != path) continue;
    one.open->Redirect(one.file);
    one.open->SetFlags(one.open->flags() | O_APPEND);
  }
}

void ForgetDetached(std::string_view path) {
  if (detached.made()) std::erase_if(*detached, [&](const Detached& one) { return one.file.path == path; });
}

void CheckIsNotDetached(const OpenFile& open) {
  for (const Detached& one : All()) {
    if (open.file().kind == FileKind::kText && open.file().stream == one.stream) FailAsDetached(one.file);
  }
}

void CheckLacksNoText(std::string_view path, bool is_at_end) {
  for (const Detached& one : All()) {
    if (one.may_have_text && one.file.path == path && (is_at_end || !one.is_stream())) FailAsDetached(one.file);
  }
}

}  // namespace tine::guest
