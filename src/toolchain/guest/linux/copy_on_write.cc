#include "toolchain/guest/linux/copy_on_write.h"

#include "toolchain/guest/linux/descriptors.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

constinit bool has_left_any = false;

}  // namespace

bool IsCopiedOnWrite(const File& file, int flags) {
  const bool is_left = file.kind == FileKind::kInput && (flags & (O_ACCMODE | O_TRUNC | O_APPEND)) == O_RDWR &&
                       ThisTest().role != abi::Test::Role::kNone;
  if (is_left) has_left_any = true;
  return is_left;
}

void CopyBeforeWriting(const OpenFile& open, std::uint64_t kept_bytes) {
  if (open.file().kind != FileKind::kInput || !open.can_write()) return;
  File file = open.file();
  CopyIfInput(file, kept_bytes);
}

void CopyAllOpenForWriting() {
  if (!has_left_any) return;
  for (const OpenFile* open : OpenFiles()) CopyBeforeWriting(*open);
}

}  // namespace tine::guest
