#include "toolchain/guest/linux/working_folder.h"

#include "toolchain/guest/linux/file_tree.h"

namespace tine::guest {
namespace {

struct Folder {
  PrivateString path = "/out";
  ShownInputs shown = {{"/out", ""}};
  PrivateSet<PrivateString> hidden;
};
constinit Lazy<Folder> folder;

}  // namespace

const PrivateString& WorkingFolder() { return folder->path; }
void ChangeWorkingFolder(const PrivateString& path) { folder->path = path; }

void StartInFolder(const PrivateString& path, ShownInputs shown) {
  *folder = {.path = path, .shown = std::move(shown)};
  MakeFolder(path);
}

const ShownInputs& InputsUnderOut() { return folder->shown; }

std::optional<PrivateString> InputNameAt(std::string_view path) {
  if (folder->hidden.contains(path)) return std::nullopt;
  for (std::string_view top = path; top.size() > 1; top = top.substr(0, top.rfind('/'))) {
    const auto shown = folder->shown.find(top);
    if (shown == folder->shown.end() && top != "/in") continue;
    const PrivateString name = (top == "/in" ? PrivateString() : shown->second).append(path.substr(top.size()));
    return name.starts_with('/') ? name.substr(1) : name;
  }
  return std::nullopt;
}

void HideInput(const PrivateString& path) { folder->hidden.insert(path); }

}  // namespace tine::guest
