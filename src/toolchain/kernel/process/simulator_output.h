// What one simulator has written, as far as its verdict needs.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "toolchain/kernel/files/inode.h"
#include "toolchain/kernel/memory/user.h"

namespace tine::kernel {

class SimulatorOutput {
 public:
  // `stream` is 1 or 2.
  void AddText(int stream, Buffers text);
  // It does nothing unless that is a regular file.
  void AddFile(const InodePointer& file);

  // Whether it printed an error of a kind at which Icarus or GHDL surely ends.
  bool has_said_why() const { return has_said_why_; }
  // Of its stdout, and not empty unless all are. Nothing if it is too long to have been kept.
  std::optional<std::string> LastLine() const;
  const std::vector<InodePointer>& files() const { return files_; }

 private:
  std::array<std::string, 2> ends_;  // Of its streams.
  bool has_said_why_ = false;
  std::vector<InodePointer> files_;
};

}  // namespace tine::kernel
