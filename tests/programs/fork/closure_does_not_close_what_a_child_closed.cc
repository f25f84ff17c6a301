// One child closes or replaces a captured handle that holds no pointer to the heap. Its closure does not close it again.
//
// each: closed assigned low_byte outside deep each_another variant in_variant nested off_heap popped beside_string

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

int closings[300], lengths[300];

struct Slot {
  Slot(int number = 0) : number(number), length(number) {}
  Slot(Slot&& other) : number(std::exchange(other.number, 0)), length(other.length) {}
  void operator=(Slot&& other) { Close(), number = std::exchange(other.number, 0), length = other.length; }
  ~Slot() {
    if (number != 0) ++closings[number], lengths[number] = length;
  }
  void Close() { ++closings[number], lengths[number] = length, number = 0; }
  int number, length;
};

struct File {
  Slot slot;
  std::string name = "short";
};

struct Pool {
  void operator()(int* slot) const { ++*slot; }
};

// Its size says which slots are alive.
struct Stack {
  Stack() = default;
  Stack(Stack&& other) : slots(std::exchange(other.slots, nullptr)), size(std::exchange(other.size, 0)) {}
  ~Stack() {
    while (size != 0) slots[--size].~Slot();
  }
  Slot* slots = new Slot[2]{1, 2};
  size_t size = 2;
};

void Replace(Slot& slot, int number) { slot.Close(), slot.number = slot.length = number; }

// Three children each `change` it. Each of `closed` must then be closed once.
template <class Capture>
void Check(Capture capture, void (*change)(Capture&, size_t), std::vector<int> closed) {
  tine::parallel_for(3, [change, capture = std::move(capture)](size_t i) mutable { change(capture, i); });
  for (const int number : closed) assert(std::exchange(closings[number], 0) == 1);
  for (const int count : closings) assert(count == 0);
}

int main(int, char** argv) {
  const std::string how = argv[1];
  using Variant = std::variant<Slot, char>;
  using Three = std::array<Slot, 3>;
  if (how == "closed") Check<Slot>(1, [](Slot& slot, size_t i) { i == 1 ? slot.Close() : void(); }, {1});
  if (how == "assigned") Check<Slot>(1, [](Slot& slot, size_t i) { i == 1 ? slot = Slot(2) : void(); }, {1, 2});
  if (how == "low_byte") {
    Check<Slot>(1, [](Slot& slot, size_t i) { i == 1 ? Replace(slot, 257) : void(); }, {1, 257});
    assert(lengths[257] == 257);
  }
  if (how == "outside") Check<Slot>(1, [](Slot& slot, size_t i) { i == 1 && (slot.number = 0); }, {});
  if (how == "deep") {
    Check<Slot>(1, [](Slot& slot, size_t i) { tine::fork([&] { i == 1 ? slot.Close() : void(); }).join(); }, {1});
  }
  if (how == "each_another")
    Check<Three>({1, 2, 3}, [](Three& s, size_t i) { Replace(s[i], 4 + i); }, {1, 2, 3, 4, 5, 6});
  if (how == "variant") Check<Variant>(Slot(1), [](Variant& v, size_t i) { i == 1 && v.emplace<char>(1); }, {1});
  if (how == "in_variant") {
    Check<Variant>(Slot(1), [](Variant& v, size_t i) { i == 1 ? Replace(std::get<Slot>(v), 2) : void(); }, {1, 2});
  }
  if (how == "nested") {
    using Nested = std::optional<std::optional<Slot>>;
    Check<Nested>(Slot(1), [](Nested& n, size_t i) { i == 1 ? n.reset() : void(); }, {1});
    Check<Nested>(Slot(1), [](Nested& n, size_t i) { i == 1 ? n->reset() : void(); }, {1});
    Check<Nested>(Slot(1), [](Nested& n, size_t i) { i == 1 ? (*n)->Close() : void(); }, {1});
    using Deeper = std::optional<std::variant<char, std::optional<Slot>>>;
    Check<Deeper>(Slot(1), [](Deeper& d, size_t i) { i == 1 && d->emplace<char>(1); }, {1});
  }
  if (how == "off_heap") {
    using Lease = std::unique_ptr<int, Pool>;
    Check<Lease>(Lease(&closings[1]), [](Lease& lease, size_t i) { i == 1 ? lease.reset() : void(); }, {1});
  }
  if (how == "popped")
    Check<Stack>({}, [](Stack& s, size_t i) { i == 1 ? s.slots[--s.size].~Slot() : void(); }, {1, 2});
  if (how == "beside_string") {
    const auto change = [](File& file, size_t i) {
      if (i == 0) file.slot.Close();
      if (i == 1) file.name.append(100, 'x');
    };
    Check<File>({1}, change, {1});
  }
}
