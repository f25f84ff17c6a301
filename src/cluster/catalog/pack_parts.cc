#include "cluster/catalog/pack_parts.h"

namespace tine {

Result<std::map<PackGroup, Part>> PackParts(std::span<const Pack> packs, BlobSink& sink) {
  std::map<PackGroup, std::vector<FileRef>> groups;
  for (const Pack& pack : packs) groups[pack.group].push_back(pack.file);
  groups.erase(PackGroup::kWithRecord);
  std::map<PackGroup, Part> parts;
  for (const auto& [group, files] : groups) {
    Part& part = parts[group] = {TRY(WriteFile(sink, Encode(files))), RoleOf(group)};
    for (const FileRef& file : files) part.named_bytes += file.size;
  }
  return parts;
}

}  // namespace tine
