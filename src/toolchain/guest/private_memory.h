// Memory for the runtime's own tables. A child inherits it like any other, but it is never merged and no cap counts it.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory_resource>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "abi/layout.h"

namespace tine::guest {

// The runtime keeps the top of abi::kHeap for what is too big for its static data.
inline constexpr abi::Range kProgramHeap = {abi::kHeap.begin, abi::kHeap.end - abi::kTiB};
// The root starts with the first part of that, and lends it on. The second is the CommonHeap.
inline constexpr abi::Range kRootsHeap = {kProgramHeap.begin, kProgramHeap.end - 16 * abi::kTiB};
inline constexpr abi::Range kCommonHeap = {kRootsHeap.end, kProgramHeap.end};
inline constexpr abi::Range kFaultStack = {kProgramHeap.end, kProgramHeap.end + abi::kStackBytes};
inline constexpr abi::Range kBreakArea = {kFaultStack.end, kProgramHeap.end + abi::kTiB / 2};
inline constexpr abi::Range kThreadKeys = {kBreakArea.end, kBreakArea.end + abi::kTiB / 32};
inline constexpr abi::Range kPrivateOverflow = {kThreadKeys.end, abi::kHeap.end};

std::pmr::memory_resource* PrivateMemory();
// Before a child's first fork. Its tables then lie apart from its ancestors', so that a block of a snapshot has the
// edits of only a few of those, however deep it is.
void UseFreshPrivateMemory();

template <class T>
struct PrivateAllocator {
  using value_type = T;
  PrivateAllocator() = default;
  template <class U>
  PrivateAllocator(const PrivateAllocator<U>&) {}
  T* allocate(std::size_t count) { return static_cast<T*>(PrivateMemory()->allocate(count * sizeof(T))); }
  void deallocate(T* objects, std::size_t count) { PrivateMemory()->deallocate(objects, count * sizeof(T)); }
  bool operator==(const PrivateAllocator&) const = default;
};

using PrivateString = std::basic_string<char, std::char_traits<char>, PrivateAllocator<char>>;
template <class T>
using PrivateVector = std::vector<T, PrivateAllocator<T>>;
template <class T>
using PrivateSet = std::set<T, std::less<>, PrivateAllocator<T>>;
template <class Key, class Value>
using PrivateMap = std::map<Key, Value, std::less<>, PrivateAllocator<std::pair<const Key, Value>>>;

// An object that is made on first use and never destroyed, so that it works before and after static constructors and
// destructors, and costs a task that does not use it nothing.
template <class T>
class Lazy {
 public:
  bool made() const { return object_ != nullptr; }
  T* operator->() { return &**this; }
  T& operator*() {
    if (object_ == nullptr) object_ = new (PrivateAllocator<T>().allocate(1)) T();
    return *object_;
  }

 private:
  T* object_ = nullptr;
};

}  // namespace tine::guest
