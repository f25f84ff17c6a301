#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

namespace tine {

// Keeps a container's nodes side by side. Taken from the heap one at a time, each would lie between two blobs that came
// at about the same time, and keep the page of both in memory long after they had been evicted. Not thread-safe.
class NodePool {
 public:
  // Every node of one pool has the same size.
  void* Take(std::size_t size_bytes) {
    if (free_ == nullptr) {
      const std::size_t count = std::min(kMostNodesPerChunk, chunks_.size() + 1);
      std::byte* chunk = chunks_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(count * size_bytes)).get();
      for (std::size_t i = 0; i < count; ++i) Release(chunk + i * size_bytes);
    }
    ++taken_;
    return std::exchange(free_, free_->next);
  }
  void Return(void* node) {
    Release(node);
    if (--taken_ > 0) return;
    free_ = nullptr;
    chunks_.clear();
  }

 private:
  static constexpr std::size_t kMostNodesPerChunk = 64;

  struct Free {
    Free* next;
  };

  void Release(void* node) { free_ = new (node) Free{free_}; }

  std::vector<std::unique_ptr<std::byte[]>> chunks_;
  Free* free_ = nullptr;
  std::size_t taken_ = 0;
};

// For a hash table, which allocates only its nodes and arrays of pointers.
template <class T>
struct NodeAllocator {
  using value_type = T;
  using propagate_on_container_swap = std::true_type;

  NodeAllocator() : pool(std::make_shared<NodePool>()) {}
  NodeAllocator(const NodeAllocator&) = default;
  NodeAllocator& operator=(const NodeAllocator&) = default;
  template <class Other>
  explicit(false) NodeAllocator(const NodeAllocator<Other>& other) : pool(other.pool) {}
  bool operator==(const NodeAllocator&) const = default;

  static bool IsNode(std::size_t count) { return count == 1 && !std::is_pointer_v<T>; }
  T* allocate(std::size_t count) {
    return IsNode(count) ? static_cast<T*>(pool->Take(sizeof(T))) : std::allocator<T>().allocate(count);
  }
  void deallocate(T* memory, std::size_t count) {
    IsNode(count) ? pool->Return(memory) : std::allocator<T>().deallocate(memory, count);
  }

  std::shared_ptr<NodePool> pool;
};

}  // namespace tine
