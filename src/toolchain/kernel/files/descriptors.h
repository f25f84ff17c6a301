#pragma once

#include <vector>
#include "toolchain/kernel/files/inode.h"

namespace tine::kernel {

// A process's table of open files. `process` is its id, for the locks that closing a file releases.
class Descriptors {
 public:
  struct Slot {
    FilePointer file;
    bool closes_on_exec = false;
  };

  // EBADF if it is not open.
  Result<Slot*> Find(int number);
  int end() const { return static_cast<int>(slots_.size()); }

  // The first from `least` on that is not open.
  int FirstFree(int least) const;
  // It must not be open.
  void Put(int number, Slot slot);

  void Close(int number, int process);
  void CloseOnExec(int process);
  void CloseAll(int process);

 private:
  std::vector<Slot> slots_;
};

}  // namespace tine::kernel
