// This process's memory: how much it holds, and for whom. All of it is thread-safe, and none of it allocates.
#pragma once

#include <atomic>
#include <cstdint>
#include <stop_token>

namespace tine::ledger {

// Whom a byte is charged to. It is stored with each allocation, so any thread may free it.
enum class Tag : std::uint16_t { kNobody };
inline constexpr std::size_t kTagCount = 4096;

// The tag for what this thread allocates.
Tag CurrentTag();
void SetCurrentTag(Tag tag);

// For operator new and operator delete.
void CountAllocation(Tag tag, std::size_t size_bytes);
void CountFree(Tag tag, std::size_t size_bytes);

// These lag by a few KiB for each thread.
std::int64_t HeapBytes();
std::int64_t ChargedBytes();    // Of all Charges.
std::int64_t BytesOf(Tag tag);  // Both.
// What this thread has ever allocated under a tag, less what it has freed of that tag meanwhile. Any thread
// may read it while this one lives.
const std::atomic<std::int64_t>& BytesOfThisThread();
// At least the largest allocation in use, unless that is under a MiB. A vector that doubles needs that much at once.
std::int64_t LargestAllocationBytes();

// Returns when the heap and the Charges next grow past a whole MiB, if not sooner.
void AwaitGrowth(const std::stop_token& stop);

// Counts memory that is not on the heap, for as long as it lives. One thread at a time.
class Charge {
 public:
  explicit Charge(Tag tag, std::uint64_t size_bytes = 0) : tag_(tag) { Resize(size_bytes); }
  Charge(const Charge&) = delete;
  ~Charge() { Resize(0); }

  void Resize(std::uint64_t size_bytes);

 private:
  const Tag tag_;
  std::int64_t size_bytes_ = 0;
};

}  // namespace tine::ledger
