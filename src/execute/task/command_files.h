#pragma once

#include "execute/command/command.h"
#include "execute/task/host.h"
#include "execute/task/out_files.h"

namespace tine {

// A command's long files, as scratch files that it cannot name. So they go where a bench's do, and into checkpoints.
class CommandFiles final : public LongFiles {
 public:
  CommandFiles(OutFiles& files, TaskBlobs& blobs, TaskHost& host) : files_(files), blobs_(blobs), host_(host) {}

  Result<> Write(std::uint64_t file, std::uint64_t offset, ByteView bytes) override;
  Result<> Read(std::uint64_t file, std::uint64_t offset, MutableByteView bytes) override;
  Result<> Remove(std::uint64_t file) override;
  Result<> MakeOutput(std::uint64_t file, const std::string& name, std::uint64_t size) override;

 private:
  OutFiles& files_;
  TaskBlobs& blobs_;
  TaskHost& host_;
};

}  // namespace tine
