// A closure that owns something, and is not both copyable and mutable, is one object. Two children that change one
// member of it conflict, whether or not that member owns anything.
//
// each: counter same_value pointer iterator view popped text cache const_counter unread grandchildren
// conflict: task=0.1 other=0.0 symbol=heap
// stderr_like: both changed the closure (Cache|\(lambda at closure_that_is_shared\w+\.cc:\d+:\d+\)), .*change a local copy

#include <tine/tine.h>

#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct Cache {
  void operator()(size_t i) const { memo.resize(100 + i); }
  mutable std::vector<int> memo;
};

struct Counter {
  mutable int calls = 0;
};

struct Buffer {
  Buffer() = default;
  Buffer(Buffer&& other) noexcept : data(std::exchange(other.data, nullptr)), size(other.size) {}
  ~Buffer() { delete[] data; }
  char* data = new char[8];
  size_t size = 3;
};

template <class Capture>
void Change(Capture capture, void (*change)(Capture&, size_t)) {
  tine::parallel_for(2, [change, owned = std::make_unique<int>(), capture = std::move(capture)](size_t i) mutable {
    change(capture, i);
  });
}

int main(int, char** argv) {
  const std::string how = argv[1];
  std::list<int> numbers = {0, 1, 2};
  if (how == "counter") Change<int>(0, [](int& calls, size_t) { ++calls; });
  if (how == "same_value") Change<int>(7, [](int& number, size_t) { number = 7; });
  if (how == "pointer") Change<int*>(new int[4], [](int*& at, size_t i) { at += i + 1; });
  if (how == "iterator") Change(numbers.begin(), +[](std::list<int>::iterator& at, size_t) { ++at; });
  if (how == "view") Change<std::string_view>(how, [](std::string_view& rest, size_t i) { rest.remove_prefix(i + 1); });
  if (how == "popped") Change<std::vector<int>>({1, 2}, [](std::vector<int>& stack, size_t) { stack.pop_back(); });
  if (how == "text") Change<std::string>("", [](std::string& text, size_t i) { text.assign(12 + 10 * i, 'y'); });
  if (how == "cache") tine::parallel_for(2, Cache());
  if (how == "const_counter") tine::parallel_for(2, [how = how, counter = Counter()](size_t) { ++counter.calls; });
  if (how == "unread") Change<Buffer>({}, [](Buffer& buffer, size_t) { buffer.size = 0; });
  if (how == "grandchildren") Change<int>(0, [](int& calls, size_t) { tine::fork([&] { ++calls; }).join(); });
}
