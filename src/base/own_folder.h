#pragma once

namespace tine {

// An empty file in a folder that Tine has made for its own data, such as a node's. No list's image gets such a folder.
inline constexpr const char* kOwnFolderMarker = ".tine-folder";

}  // namespace tine
