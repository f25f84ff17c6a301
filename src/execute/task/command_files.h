#pragma once

#include "execute/command/command.h"
#include "execute/task/out_files.h"

namespace tine {

// A command's long files, as scratch files that it cannot name. So they go where a bench's do, and into checkpoints.
class CommandFiles final : public LongFiles {
 public:
  // `spool` may be null.
  CommandFiles(OutFiles& files, Spool* spool) : files_(files), spool_(spool) {}

  Result<> Write(std::uint64_t file, std::uint64_t offset, ByteView bytes) override;
  Result<> Read(std::uint64_t file, std::uint64_t offset, MutableByteView bytes) override;
  Result<> Remove(std::uint64_t file) override;
  Result<> MakeOutput(std::uint64_t file, const std::string& name, std::uint64_t size) override;

 private:
  OutFiles& files_;
  Spool* const spool_;
};

}  // namespace tine
