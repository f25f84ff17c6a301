#include "toolchain/guest/linux/passed_names.h"

#include "abi/passed_names.h"
#include "toolchain/guest/linux/attributes.h"
#include "toolchain/guest/linux/file_ages.h"
#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {

using enum abi::PassedName::Kind;
using abi::kPassedNamesFile;

void TakePassedNames(bool is_boot) {
  const std::uint64_t size_bytes = StoredSize(kPassedNamesFile);
  // A boot cannot know whether its tests have steps.
  KeepAges(size_bytes != abi::kNoFile || is_boot);
  if (size_bytes == abi::kNoFile) return;
  PrivateString text(size_bytes, '\0');
  ReadFile(kPassedNamesFile, 0, text);
  std::string_view rest = text;
  while (const std::optional<abi::PassedName> name = abi::PassedName::TakeFrom(rest)) {
    const PrivateString path(name->path);
    if (name->kind == kMode) {
      ChangeAttributesAt(path).mode = name->mode();
    } else {
      name->kind == kGone ? HideInput(path) : MakeLink(path, PrivateString(name->target));
    }
  }
}

void PassNamesOn() {
  if (StoredSize(kPassedNamesFile) == abi::kNoFile) return;
  PrivateString text;
  for (const PrivateString& path : HiddenInputs()) abi::PassedName{kGone, path, ""}.AppendTo(text);
  for (const auto& [path, target] : MadeNames()) {
    abi::PassedName{target.empty() ? kFolder : kLink, path, target}.AppendTo(text);
  }
  for (const auto& [path, mode] : UnusualModes()) {
    abi::PassedName{kMode, path, std::string_view(abi::PassedName::TargetOfMode(mode))}.AppendTo(text);
  }
  text.append(std::string_view(NewDates()));
  ResizeFile(kPassedNamesFile, 0);
  WriteFile(kPassedNamesFile, 0, text);
}

}  // namespace tine::guest
