#pragma once

#include <cstdint>
#include <map>

namespace tine {

// Divides some room among texts, so that the short ones stay whole and the long ones are cut to one length.
class FairShares {
 public:
  void Add(std::uint64_t wanted_bytes) { ++counts_[wanted_bytes]; }

  // Once all have been added. It takes what they get out of `room_bytes`.
  void Settle(std::uint64_t& room_bytes);
  // The most that any gets.
  std::uint64_t most_bytes() const { return most_bytes_; }

 private:
  std::map<std::uint64_t, std::uint64_t> counts_;  // By size.
  std::uint64_t most_bytes_ = UINT64_MAX;
};

}  // namespace tine
