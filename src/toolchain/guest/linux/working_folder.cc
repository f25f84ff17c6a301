#include "toolchain/guest/linux/working_folder.h"

namespace tine::guest {
namespace {

struct Folder {
  PrivateString path = "/out";
  PrivateSet<PrivateString> hidden;
};
constinit Lazy<Folder> folder;

}  // namespace

const PrivateString& WorkingFolder() { return folder->path; }
void ChangeWorkingFolder(const PrivateString& path) { folder->path = path; }

std::optional<PrivateString> InputNameAt(std::string_view path) {
  if (folder->hidden.contains(path)) return std::nullopt;
  for (const std::string_view top : {"/in/", "/out/"}) {
    if (path.starts_with(top)) return PrivateString(path.substr(top.size()));
    if (path == top.substr(0, top.size() - 1)) return PrivateString();
  }
  return std::nullopt;
}

void HideInput(const PrivateString& path) { folder->hidden.insert(path); }
const PrivateSet<PrivateString>& HiddenInputs() { return folder->hidden; }

}  // namespace tine::guest
