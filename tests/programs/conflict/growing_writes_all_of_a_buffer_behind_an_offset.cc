// Boost's allocators for mapped files have pointers that hold a distance. This stands in for them.
//
// each: grow shrink
// conflict: task=0.1

#include <tine/tine.h>

#include <cstdint>
#include <iterator>
#include <vector>

namespace boost::interprocess {

template <class T>
class offset_ptr {
 public:
  using iterator_category = std::random_access_iterator_tag;
  using value_type = T;
  using difference_type = std::ptrdiff_t;
  using pointer = T*;
  using reference = T&;

  offset_ptr(T* to = nullptr) : distance_(to == nullptr ? 1 : reinterpret_cast<std::intptr_t>(to) - Own()) {}
  offset_ptr(const offset_ptr& other) : offset_ptr(other.operator->()) {}
  offset_ptr& operator=(const offset_ptr& other) { return *new (this) offset_ptr(other); }
  operator T*() const { return distance_ == 1 ? nullptr : reinterpret_cast<T*>(Own() + distance_); }
  T* operator->() const { return *this; }
  offset_ptr operator+(std::integral auto count) const { return operator->() + count; }
  offset_ptr& operator++() { return *this = *this + 1; }

 private:
  std::intptr_t Own() const { return reinterpret_cast<std::intptr_t>(this); }

  std::intptr_t distance_;
};

}  // namespace boost::interprocess

int arena[1000], used;

template <class T>
struct Allocator {
  using value_type = T;
  using pointer = boost::interprocess::offset_ptr<T>;
  pointer allocate(std::size_t count) { return &arena[(used += count) - count]; }
  void deallocate(pointer, std::size_t) {}
  bool operator==(const Allocator&) const = default;
};

int main(int argc, char** argv) {
  std::vector<int, Allocator<int>> results(100);
  const bool shrinks = argc > 1 && argv[1][0] == 's';
  if (shrinks) results.reserve(200);
  tine::parallel_for(2, [&](std::size_t i) {
    if (i == 1) return void(results[90] = 7);
    shrinks ? results.shrink_to_fit() : results.resize(500);
  });
}
