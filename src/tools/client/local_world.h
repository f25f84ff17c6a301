#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <string>

#include "base/fd.h"
#include "runs/run/task_log.h"

namespace tine {

// At most `size` bytes of the file as it is now. Its error is kAbort.
Result<Bytes> ReadLiveFile(const std::filesystem::path& path, std::uint64_t offset, std::uint64_t size);
// The same for one that is open. `name` is for messages.
Result<Bytes> ReadPartOfFile(const Fd& file, const std::string& name, std::uint64_t offset, std::uint64_t size);

// This host's clock, these --live files as they are at each read, and this process's stdin, which is read only when
// and as far as it is asked for. kBadInput if one of the files cannot be read now.
Result<std::shared_ptr<World>> OpenLocalWorld(std::map<std::string, std::filesystem::path> live_files);

}  // namespace tine
