#pragma once

#include <map>

#include "execute/task/guest_memory.h"

namespace tine {

// Undoes a task's writes, so that the child of a fork(2) can run in the task's own memory until it calls exec. All of
// that memory is made read-only, and a page is copied and opened at its first write. See abi::Call::kBeginRollback.
class Rollback {
 public:
  Rollback(const Program& program, const AddressMap& map, Pager& pager, std::size_t depth)
      : program_(program), map_(map), pager_(pager), depth_(depth) {}

  bool is_active() const { return is_active_; }
  // Throws TaskFault if it is active, and could not undo that call.
  void CheckAllows(abi::Call call) const;

  Result<> Begin(Range spared);
  // Whether that page was closed only for this. If so, it is now open.
  Result<bool> OnWrite(Address page);
  Result<> Finish();
  // For a task that has failed, and whose protections are being lifted.
  void Abandon();

 private:
  const Program& program_;
  const AddressMap& map_;
  Pager& pager_;
  const std::size_t depth_;

  bool is_active_ = false;
  std::vector<abi::Protection> closed_;
  std::map<Address, std::string> saved_pages_;
};

}  // namespace tine
