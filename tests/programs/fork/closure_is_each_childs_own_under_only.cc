// Under only(...), every child may change and clear what its closure holds. The parent destroys it as it was.

#include <tine/tine.h>

#include <cassert>
#include <functional>
#include <memory>
#include <optional>
#include <sstream>
#include <string>
#include <utility>
#include <variant>
#include <vector>

struct Stack {
  Stack() = default;
  Stack(Stack&& other) : numbers(std::exchange(other.numbers, nullptr)), size(std::exchange(other.size, 0)) {}
  ~Stack() { delete[] numbers; }
  int* numbers = new int[4]();
  size_t size = 4;
};

struct Cursor {
  Cursor() = default;
  Cursor(Cursor&& other) : at(std::exchange(other.at, -1)) {}
  int at = 0;
};

struct Writer {
  Writer() = default;
  Writer(Writer&& other) : size(std::exchange(other.size, 0)), is_open(std::exchange(other.is_open, false)) {}
  ~Writer() { flushed += is_open ? size : 0; }
  static inline int flushed;
  char room[64] = {};
  int size = 5;
  bool is_open = true;
};

struct Model {
  Model() = default;
  Model(Model&&) = default;
  ~Model();

  std::unique_ptr<int> owned = std::make_unique<int>();
  long cycles = 5;
  std::string name = "short", text = std::string(100, 'x');
  std::optional<std::string> label = "short";
  std::variant<int, std::string> value = "short";
  std::vector<bool> bits = std::vector<bool>(10);
  std::function<int()> hook = [] { return 1; };
  std::stringstream log{"1 2 3"};
  Stack stack;
  Cursor cursor;
};

long cycles_at_the_end;

Model::~Model() {
  asm volatile("" : : "r"(this));
  if (owned != nullptr) cycles_at_the_end = cycles;
}

int main() {
  const tine::ForkOptions nothing = {.keep = tine::only()};
  tine::parallel_for(
      3,
      [model = Model()](size_t i) mutable {
        model.cycles += i + 1;
        model.name.clear(), model.label->clear(), model.value = 1, model.bits.clear();
        model.hook = nullptr;
        model.log.ignore(i + 1);
        model.stack.size = i / 2;
        model.cursor.at = i + 1;
      },
      nothing);
  tine::parallel_for(
      3,
      [model = Model()](size_t i) mutable {
        model.cycles += i + 1;
        model.name.clear(), model.label->clear(), model.bits.clear();
        model.hook = nullptr;
        model.stack.size = i / 2;
        model.cursor.at = i + 1;
      },
      nothing);
  assert(cycles_at_the_end == 5);
  tine::parallel_for(3, [writer = Writer()](size_t) mutable { writer.size = 0, writer.is_open = false; }, nothing);
  tine::parallel_for(3, [writer = Writer()](size_t i) mutable { writer.size += i + 1; }, nothing);
  assert(Writer::flushed == 10);
}
