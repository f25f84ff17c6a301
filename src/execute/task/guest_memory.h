#pragma once

#include <functional>
#include <type_traits>

#include "abi/calls.h"
#include "execute/task/pager.h"
#include "execute/task/task_fault.h"

namespace tine {

// Reads and writes the memory that a gate call points to. Throws TaskFault where the task itself would have faulted.
class GuestMemory {
 public:
  GuestMemory(Pager& pager, const AddressMap& map) : pager_(pager), map_(map) {}

  // In order, at most a block at a time. `visit` must not use the Pager.
  Result<> ForEachPiece(abi::Buffer buffer, const std::function<Result<>(ByteView)>& visit) const;
  Result<> Write(Address address, ByteView bytes) const;
  // Only throws, if the task has protected any of it.
  void CheckProtections(Range range, bool write) const;

  template <class T>
  Result<T> Read(Address address) const {
    T value;
    TRY(ReadInto(address, {reinterpret_cast<std::uint8_t*>(&value), sizeof value}));
    return value;
  }
  template <class T>
  Result<std::vector<T>> Read(abi::Array<T> array) const {
    if (array.size > kMostArrayBytes / sizeof(T)) throw TaskFault{"the task passed its node more than 64 MiB at once"};
    TRY(MakeRoom(array.size * sizeof(T)));
    std::vector<T> values(array.size);
    TRY(ReadInto(array.address, {reinterpret_cast<std::uint8_t*>(values.data()), values.size() * sizeof(T)}));
    return values;
  }
  Result<std::string> ReadText(abi::Buffer buffer) const;
  // Of a file. A name is copied into tables, logs and messages that the budget is not asked about, so it must be short.
  Result<std::string> ReadName(abi::Buffer buffer) const;
  Result<RangeSet> ReadRanges(abi::Array<abi::Range> array) const;

  Result<> ReadInto(Address address, MutableByteView out) const;

 private:
  static constexpr std::uint64_t kMostArrayBytes = 64 << 20;
  static constexpr std::uint64_t kMostNameBytes = 4096;  // Linux's PATH_MAX.

  Pager& pager_;
  const AddressMap& map_;
};

}  // namespace tine
