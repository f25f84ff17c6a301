// A member is no counted handle for being read by a getter, for a copy constructor that the fork did not call, or for
// another instance of its template. Nor is a number that a move resets, if the destructor only prints it.
// Nor is one that a move leaves and the destructor reports, or one by which two children keep statistics.
//
// each: getter moved namesake printed reported statistics

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <memory>
#include <string>
#include <utility>

int references[60], seen;
char text[32];

struct Getter {
  Getter() = default;
  Getter(const Getter& other) : number(other.Number()) {}
  ~Getter() { seen += number; }
  int Number() const { return number; }
  int number = 1;
};

struct Moved {
  Moved() = default;
  Moved(Moved&&) = default;
  Moved(const Moved& other) : number(other.number) { ++references[number]; }
  ~Moved() { seen += number; }
  int number = 1;
};

template <bool kCounts>
struct Namesake {
  Namesake() = default;
  Namesake(const Namesake& other) : number(other.number) {
    if constexpr (kCounts) ++references[number];
  }
  ~Namesake() {
    if constexpr (kCounts) --references[number];
    seen += number;
  }
  int number = 1;
};

struct Printed {
  Printed() = default;
  Printed(Printed&& other) : number(std::exchange(other.number, 0)) {}
  ~Printed() { std::snprintf(text, sizeof(text), "%d", number), seen += number; }
  int number = 1;
};

struct Reported {
  Reported() = default;
  Reported(Reported&&) = default;
  Reported& operator=(Reported&&) = default;
  ~Reported() { ++references[number], seen += number; }
  std::unique_ptr<int> model = std::make_unique<int>();
  int number = 1;
};

struct Statistics {
  Statistics() = default;
  Statistics(const Statistics& other) : number(other.number) { references[number] += size; }
  ~Statistics() { text[number % 32] += size, seen += number; }
  int number = 1, size = 8;
};

template <class Value>
void Check(size_t first_to_change) {
  static_cast<void>([](const Value& value) {
    if constexpr (std::is_copy_constructible_v<Value>) Value copy = value;
  }(Value()));
  tine::parallel_for(2, [=, owned = std::make_unique<int>(), value = Value()](size_t i) mutable {
    if (i >= first_to_change) value.number = 50;
  });
  assert(seen < 50);
}

int main(int, char** argv) {
  const std::string how = argv[1];
  const Namesake<true> counted, copy = counted;
  if (how == "getter") Check<Getter>(1);
  if (how == "moved") Check<Moved>(1);
  if (how == "namesake") Check<Namesake<false>>(1);
  if (how == "printed") Check<Printed>(0);
  if (how == "reported") Reported() = Reported(), Check<Reported>(1);
  if (how == "statistics") Check<Statistics>(0);
}
