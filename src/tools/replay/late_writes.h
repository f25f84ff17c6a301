#pragma once

#include <functional>
#include <map>
#include <set>

#include "abi/late_writes.h"
#include "execute/task/event.h"

namespace tine {

// What a task's runtime has yet to store for the children that its present call has joined. See abi/late_writes.h.
class LateWrites {
 public:
  // The task's memory without them.
  using Reader = std::function<Result<Bytes>(Range)>;

  // Whether that child changed a byte of `place` in this way.
  static bool Touch(const TaskResult& result, Range place);

  void Add(const event::Joined& joined);

  // `bytes` are what `read` gives for `range`.
  Result<> ApplyTo(Range range, MutableByteView bytes, const Reader& read) const;
  // The first byte whose value only the runtime can work out.
  std::optional<Address> FirstUnknownIn(Range range) const;
  // The words that ApplyTo may change.
  const std::map<Address, std::vector<abi::LateWrite>>& words() const { return words_; }
  void ForgetWords() { words_.clear(); }

 private:
  std::map<Address, std::vector<abi::LateWrite>> words_;  // Each in the order of the joins.
  std::set<Address> ended_records_;
  std::set<std::pair<Address, Address>> unknown_;
};

}  // namespace tine
