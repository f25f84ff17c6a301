// Tine's API: fork and join for ordinary C++, with the same result on any number of machines.
//
//   std::vector<int> squares(100);
//   tine::parallel_for(squares.size(), [&](std::size_t i) { squares[i] = i * i; });
//
// A child starts with a snapshot of all its parent's memory, and sees no later write of anyone else. Joining it copies
// the bytes that it wrote into the parent. If the parent or a sibling also wrote one of them since the fork, that is a
// conflict, which ends the job with a report. Freeing a block writes all of it.
//
// Build with `tine c++ -O2 prog.cc -o prog`, and run with `tine run prog`.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <new>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "tine/detail/children.h"
#include "tine/detail/closure.h"
#include "tine/detail/place.h"

// The runtime is prebuilt, and reads and writes the types below as they are normally laid out.
#ifdef _GLIBCXX_DEBUG
#error "a file that includes tine.h cannot have _GLIBCXX_DEBUG, which changes std::vector; use _GLIBCXX_ASSERTIONS"
#endif
#if defined(_GLIBCXX_USE_CXX11_ABI) && !_GLIBCXX_USE_CXX11_ABI
#error "a file that includes tine.h cannot have _GLIBCXX_USE_CXX11_ABI=0, which changes std::string; remove it"
#endif
static_assert(alignof(tine::detail::Body) == 8 && alignof(tine::detail::Bytes) == 8 &&
                  alignof(std::vector<tine::detail::Bytes>) == 8 && alignof(std::string) == 8,
              "tine.h cannot be packed: remove -fpack-struct, or end the #pragma pack that an earlier header began");

namespace tine {

// A "place" is a trivially copyable object, or the elements of a contiguous range (vector, array, span) of them.
// Any other view of elements that lie elsewhere does not compile, or throws std::invalid_argument.

// Which of a child's writes are merged.
struct Keep {
  bool all = true;
  std::vector<detail::Bytes> places = {};
};

// All that the child wrote, allocated and freed.
inline Keep everything() { return {}; }

// Writes outside these places are dropped, with all that the child allocated, and cannot conflict. Text, files,
// reductions and the return value, which must be trivially copyable, still arrive.
Keep only(detail::Place auto&&... places) { return {false, {detail::KeptBytesOf(places)...}}; }

// Memory that is combined instead of merged. The child finds the place filled with the operation's identity, and its
// join sets `parent = op(parent, child)`, element by element. The places of one fork must not overlap.
struct Reducer {
  detail::Operation operation;
  detail::Numbers place;
};

// Integers wrap. Floats and doubles are added in join order.
Reducer sum(detail::NumberPlace auto&& place) { return {detail::Operation::kSum, detail::NumbersOf(place)}; }
Reducer min(detail::IntegerPlace auto&& place) { return {detail::Operation::kMin, detail::NumbersOf(place)}; }
Reducer max(detail::IntegerPlace auto&& place) { return {detail::Operation::kMax, detail::NumbersOf(place)}; }
Reducer bit_or(detail::IntegerPlace auto&& place) { return {detail::Operation::kOr, detail::NumbersOf(place)}; }
Reducer bit_and(detail::IntegerPlace auto&& place) { return {detail::Operation::kAnd, detail::NumbersOf(place)}; }
Reducer bit_xor(detail::IntegerPlace auto&& place) { return {detail::Operation::kXor, detail::NumbersOf(place)}; }

// Options that make no sense throw std::invalid_argument at the fork.
struct ForkOptions {
  Keep keep = everything();
  std::vector<Reducer> reduce = {};
  // The caps turn a child that leaks or hangs into a failure that is the same on every run; there is no gain to
  // measure. They are off because no one limit fits all programs. Set them for children that may run away, such as
  // tests. See journal/guest-heap.md and journal/ticks.md.
  std::size_t heap_bytes = 0;   // A cap on what each child and its descendants hold allocated. 0: none.
  std::uint64_t max_ticks = 0;  // A cap on each child's ticks(). 0: the parent's cap; the root has none.
  // The parent calls each of these once for each child, at the fork. A name is shown in reports, is accepted by --task,
  // and matches a test from night to night. It has at most 255 bytes, and no NUL; an empty one is none.
  std::function<std::string(std::size_t)> name = {};
  std::function<double(std::size_t)> cost = {};  // A guess at the child's length, in any unit. It only orders the work.
};

// A child threw, aborted, crashed or passed its max_ticks; what() says which. None of its writes was merged, but its
// text and files were kept.
struct TaskFailed : std::runtime_error {
  TaskFailed(const std::string& reason, std::string failed_task, std::size_t position)
      : std::runtime_error(reason), task(std::move(failed_task)), index(position) {}

  std::string task;   // "0.17"
  std::size_t index;  // Its position in its Group; 0 for a single fork.
};

// Children have together kept more than the joining task's heap_bytes allows. The join is complete, and merged them.
struct HeapCapPassed : std::bad_alloc {
  explicit HeapCapPassed(std::vector<TaskFailed> failed) : failures(std::move(failed)) {}
  const char* what() const noexcept override {
    return failures.empty() ? "std::bad_alloc: children together passed heap_bytes"
                            : "std::bad_alloc: children together passed heap_bytes, and others failed";
  }

  std::vector<TaskFailed> failures;  // What join_all would have returned.
};

// One child. If it is never joined, it has no effect and is not waited for.
template <class R>
class Task {
 public:
  Task() = default;
  explicit Task(detail::Children child) : child_(std::move(child)) {}

  // Waits for the child, merges its writes and returns its value. Throws TaskFailed if it failed, and std::logic_error
  // if it was joined before or another task forked it.
  R join() { return detail::JoinForValue<R>(child_); }

 private:
  detail::Children child_;
};

// The children of one fork_each, joined in index order. Those never joined have no effect and are not waited for.
class Group {
 public:
  Group() = default;
  explicit Group(detail::Children children) : children_(std::move(children)) {}

  std::size_t size() const { return children_.size(); }

  // Throws TaskFailed if that child failed; the next call goes on with the next child. Throws std::logic_error past
  // the end, or if another task forked the group.
  void join_next() { children_.JoinNext({}); }

  // Joins all the rest, which is much faster than one by one. Returns those that failed, in order.
  std::vector<TaskFailed> join_all() { return children_.JoinRest(); }

 private:
  detail::Children children_;
};

// Starts a child that calls f().
[[nodiscard]] auto fork(auto f, ForkOptions options = {}) -> Task<decltype(f())> {
  return Task<decltype(f())>(detail::ForkOne(f, options));
}

// Starts children that call f(0) .. f(n-1), all from one snapshot. Each has its own copy of f if that is trivially
// copyable, or is copyable and either mutable or a std::function. Any other f is one ordinary object: the children's
// writes to it merge and conflict, and it is destroyed after the last join.
[[nodiscard]] Group fork_each(std::size_t n, auto f, ForkOptions options = {}) {
  return Group(detail::ForkMany(n, f, options));
}

// Forks n children, joins them all, and throws the first failure.
void parallel_for(std::size_t n, auto f, ForkOptions options = {}) {
  const std::vector<TaskFailed> failures = Group(detail::ForkMany(n, f, options)).join_all();
  if (!failures.empty()) throw failures.front();
}

// The root is "0". The k-th child that task T forks, counted from 0 over all its calls, is "T.k".
std::string task_id();

// This task's work so far: turns of loops that might not end. It never depends on time.
std::uint64_t ticks();

// For a list's max_time and branch_at, in a simulator whose time Tine cannot see; it sees Verilator's and SystemC's.
// Call it before simulating each time.
void set_time(std::uint64_t time);

// An --input, fetched as it is touched. It is also the file /in/NAME. Throws std::runtime_error if there is none.
std::span<const std::byte> input(std::string_view name);

// Makes /out/NAME from the bytes as they are now. Throws std::invalid_argument if the name cannot be a file's.
void output(std::string_view name, std::span<const std::byte> bytes);

// The only things that may differ between two runs. Each goes through the run's input log, as do the C and C++
// libraries' clocks and entropy, and the root's stdin.
namespace io {

std::chrono::system_clock::time_point now();

// Depends only on the run's seed, the task's name and how often that task has called it.
std::uint64_t random();

// Part of a --live file; shorter at its end. Throws std::runtime_error if there is no such file.
std::vector<std::byte> read(std::string_view name, std::uint64_t offset, std::size_t size);

}  // namespace io
}  // namespace tine

// With `branch_at = "call"` in a list of tests, all up to the first call runs once, and it returns in each test.
// Otherwise it does nothing. In SystemVerilog: import "DPI-C" function void tine_branch();
extern "C" void tine_branch();
