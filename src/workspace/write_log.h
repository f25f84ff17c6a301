#pragma once

#include <map>
#include <memory>
#include <vector>

#include "workspace/edit.h"

namespace tine {

enum class Moment : std::uint64_t {};  // Orders the forks and writes of one task.

// Who wrote which bytes, and when. Asking about bytes that nobody wrote costs the same however long the log is.
class WriteLog {
 public:
  struct Write {
    Moment moment{};
    TaskId author;
    Mask mask;
  };

  // Moments must not go backwards.
  void Add(BlockIndex block, Write write);
  void ForgetBefore(Moment moment);

  // The bytes of `mask` that were written after `since`; null if there are none.
  std::unique_ptr<Bitmap> Overlap(BlockIndex block, const Mask& mask, Moment since) const;
  const Write* LastWrite(Address address, Moment since) const;

 private:
  struct BlockLog {
    std::vector<Write> writes;
    std::unique_ptr<Bitmap> all;  // At least their union. Made once there are many.
  };

  std::map<BlockIndex, BlockLog> blocks_;
};

}  // namespace tine
