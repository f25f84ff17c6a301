// A copy that prints a member, adds to it or sizes a buffer by it counts no reference, so a child's change stays its own.
//
// each: printed streamed logged added sized

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <memory>
#include <sstream>
#include <string>

int seen;
char text[32];

void Log(int number) { std::snprintf(text, sizeof(text), "%d", number); }

template <int kHow>
struct Value {
  Value() = default;
  Value(const Value& other) : number(other.number) {
    if constexpr (kHow == 0) std::snprintf(text, sizeof(text), "%d", number);
    if constexpr (kHow == 1) std::ostringstream() << "copied " << number;
    if constexpr (kHow == 2) Log(number);
    if constexpr (kHow == 3) number = other.number > 100 ? 0 : other.number + 1;
    if constexpr (kHow == 4) delete[] new int[number]();
  }
  ~Value() { seen += number; }

  int number = 1;
};

template <int kHow>
void Check() {
  tine::parallel_for(2, [owned = std::make_unique<int>(), value = Value<kHow>()](size_t i) mutable {
    if (i == 1) value.number = 50;
  });
  assert(seen < 50);
}

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "printed") Check<0>();
  if (how == "streamed") Check<1>();
  if (how == "logged") Check<2>();
  if (how == "added") Check<3>();
  if (how == "sized") Check<4>();
}
