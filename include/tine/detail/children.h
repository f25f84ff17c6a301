// The untyped fork and join that the guest runtime implements. Not part of the API.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "tine/detail/place.h"

namespace tine {
// The tag changes with its layout, so that an object file that has another does not link.
struct [[gnu::abi_tag("2")]] ForkOptions;
struct TaskFailed;
}  // namespace tine

namespace tine::detail {

enum class Returns { kNothing, kBytes, kHeapObject };

// What the children of a fork run.
struct Body {
  void (*run)(void* closure, std::size_t index) = nullptr;
  void* closure = nullptr;
  std::size_t closure_bytes = 0;
  // If set, the parent calls it once it is done with the children. If not, their writes to the closure are not merged.
  void (*destroy)(void* closure) = nullptr;
  const char* shared_closure =
      nullptr;  // Names it for a conflict's report, if the children have no copies of their own.
  Returns returns = Returns::kNothing;
};

// Ends a child that has a value to return.
[[noreturn]] void Return(const void* value, std::size_t size);

// The right to join the children of one fork. Destroying it abandons those that are left.
class Children {
 public:
  Children() = default;
  // The tag changes with the layout of ForkOptions, so that an object file which has another does not link.
  [[gnu::abi_tag("rules15")]] Children(std::size_t count, const Body& body, const ForkOptions& options);
  Children(Children&& other) noexcept : name_(std::exchange(other.name_, {})) {}
  Children& operator=(Children other) noexcept {
    std::swap(name_, other.name_);
    return *this;
  }
  ~Children();

  std::size_t size() const { return name_.count; }
  // Fills `value` with what the child passed to Return.
  void JoinNext(std::span<std::byte> value) const;
  std::vector<TaskFailed> JoinRest() const;

 private:
  // All else about the fork is in the runtime's memory, which is never merged, so a join stores nothing here.
  struct Name {
    std::uint64_t parent = 0;
    std::uint64_t first_child = 0;
    std::size_t count = 0;
  };
  Name name_;
};

}  // namespace tine::detail
