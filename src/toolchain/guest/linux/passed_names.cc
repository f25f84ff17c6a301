#include "toolchain/guest/linux/passed_names.h"

#include "abi/passed_names.h"
#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {

using enum abi::PassedName::Kind;
using abi::kPassedNamesFile;

void TakePassedNames() {
  const std::uint64_t size_bytes = StoredSize(kPassedNamesFile);
  if (size_bytes == abi::kNoFile) return;
  PrivateString text(size_bytes, '\0');
  ReadFile(kPassedNamesFile, 0, text);
  std::string_view rest = text;
  while (const std::optional<abi::PassedName> name = abi::PassedName::TakeFrom(rest)) {
    const PrivateString path(name->path);
    name->kind == kGone ? HideInput(path) : MakeLink(path, PrivateString(name->target));
  }
}

void PassNamesOn() {
  if (StoredSize(kPassedNamesFile) == abi::kNoFile) return;
  PrivateString text;
  for (const PrivateString& path : HiddenInputs()) abi::PassedName{kGone, path, ""}.AppendTo(text);
  for (const auto& [path, target] : MadeNames()) {
    abi::PassedName{target.empty() ? kFolder : kLink, path, target}.AppendTo(text);
  }
  ResizeFile(kPassedNamesFile, 0);
  WriteFile(kPassedNamesFile, 0, text);
}

}  // namespace tine::guest
