// What each user's runs take. No I/O.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "cluster/catalog/run_entry.h"

namespace tine {

// A program, an input or a group of inputs, which many of a user's runs may share.
struct SharedFile {
  std::uint64_t bytes = 0;
  std::uint64_t key = 0;  // Enough of its hash to tell it from others of that size.
  TINE_FIELDS(bytes, key)
  auto operator<=>(const SharedFile&) const = default;
};

// Bytes are those of one copy.
struct UserUsage {
  std::uint64_t runs = 0;
  std::chrono::milliseconds cpu_time{};  // Also of the runs in the bin.
  std::vector<SharedFile> largest;       // Apart, so that they count once however many shards have them. Largest first.
  std::uint64_t other_bytes = 0;
  TINE_FIELDS(runs, cpu_time, largest, other_bytes)

  std::uint64_t bytes() const;
  void Merge(const UserUsage& of_another_shard);
};

// Before a user's name, for the bytes of the runs that they have removed. No user's own name has a space.
inline constexpr const char* kBinOf = "bin of ";

using UsageByUser = std::map<std::string, UserUsage>;

// Running totals for one shard, so that reading a user's costs the same however many runs there are. Not thread-safe.
class UsageLedger {
 public:
  static constexpr std::size_t kMostLargestFiles = 512;

  // What one run adds. Runs that expired, and excerpts, take no bytes.
  struct Charge {
    bool is_listed = false;
    bool was_removed = false;
    std::chrono::milliseconds cpu_time{};
    std::uint64_t output_bytes = 0;
    std::vector<SharedFile> inputs;

    static Charge Of(const RunEntry& entry);
  };

  void Add(const std::string& user, const Charge& charge);
  void Remove(const std::string& user, const Charge& charge);
  // Everybody's, if `user` is empty.
  UsageByUser Read(const std::string& user) const;

 private:
  // Unsigned, since an import can claim any figure.
  struct Totals {
    std::uint64_t charges = 0;
    std::uint64_t runs = 0;
    std::uint64_t cpu_ms = 0;
    std::uint64_t bytes = 0;
    std::map<SharedFile, std::uint64_t, std::greater<>> uses;
  };

  static std::string PayerOfBytes(const std::string& user, const Charge& charge) {
    return charge.was_removed ? kBinOf + user : user;
  }

  std::map<std::string, Totals> totals_;
};

}  // namespace tine
