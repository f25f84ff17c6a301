#pragma once

#include <string>
#include <string_view>

namespace tine {

// True if `name`, put after a folder's path, stays inside that folder.
inline bool IsPlainRelativeName(std::string_view name) {
  const std::string parts = "/" + std::string(name) + "/";
  return !parts.contains('\0') && !parts.contains("//") && !parts.contains("/./") && !parts.contains("/../");
}

}  // namespace tine
