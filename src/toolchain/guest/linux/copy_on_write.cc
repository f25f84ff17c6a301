#include "toolchain/guest/linux/copy_on_write.h"

#include "abi/judged_files.h"
#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

constinit Lazy<PrivateSet<PrivateString>> left_paths;

bool IsJudged(const PrivateString& path) {
  return CallNode(Call::kLookUp, abi::LookUp{abi::kJudgedFolder, ArrayOf(StoredNameOf(path))}) == abi::LookUp::kFile;
}

}  // namespace

bool IsCopiedOnWrite(const File& file, int flags) {
  const bool is_left = file.kind == FileKind::kInput && (flags & (O_ACCMODE | O_TRUNC | O_APPEND)) == O_RDWR &&
                       ThisTest().role != abi::Test::Role::kNone && !IsJudged(file.path);
  if (is_left) left_paths->insert(file.path);
  return is_left;
}

void CopyBeforeWriting(const OpenFile& open, std::uint64_t kept_bytes) {
  if (open.file().kind != FileKind::kInput || !open.can_write()) return;
  File file = open.file();
  CopyIfInput(file, kept_bytes);
}

void CopyAllOpenForWriting() {
  if (!left_paths.made()) return;
  for (const OpenFile* open : OpenFiles()) CopyBeforeWriting(*open);
}

void CopyIfLeft(const PrivateString& path, std::uint64_t kept_bytes) {
  if (!left_paths.made() || !left_paths->contains(path)) return;
  File file = FindFile(path);
  CopyIfInput(file, kept_bytes);
}

void CopyJudgedOfBoot() {
  if (!left_paths.made()) return;
  for (const PrivateString& path : *left_paths) {
    if (IsJudged(path)) CopyIfLeft(path);
  }
}

}  // namespace tine::guest
