#include "toolchain/guest/linux/passed_names.h"

#include "abi/passed_names.h"
#include "toolchain/guest/linux/file_tree.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {

using enum abi::PassedName::Kind;
using abi::kPassedNamesFile;

namespace {

struct Writes {
  std::uint64_t count = 0;
  PrivateMap<PrivateString, std::uint64_t> last;  // By output.
};
constinit Lazy<Writes> writes;  // Made only in a test that has steps.

}  // namespace

void NoteAgeForSteps(std::string_view stored_name) {
  if (!writes.made() || stored_name.starts_with('/')) return;
  writes->last[PrivateString(stored_name)] = ++writes->count;
}

void TakePassedNames() {
  const std::uint64_t size_bytes = StoredSize(kPassedNamesFile);
  if (size_bytes == abi::kNoFile) return;
  writes->count = 0;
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
  PrivateMap<std::uint64_t, PrivateString> in_order;
  for (const auto& [name, count] : writes->last) in_order[count] = "/out/" + name;
  for (const auto& [count, path] : in_order) abi::PassedName{kDated, path, abi::PassedName::kNext}.AppendTo(text);
  ResizeFile(kPassedNamesFile, 0);
  WriteFile(kPassedNamesFile, 0, text);
}

}  // namespace tine::guest
