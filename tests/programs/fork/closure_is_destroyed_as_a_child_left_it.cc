// The destructor of a shared closure sees a child's change to a member, whatever its class does with that member.
//
// each: pointer listed histogram total tested statistics printed unused

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <memory>
#include <string>
#include <vector>

int histogram[3], total, last_destroyed;
char text[32];
std::vector<int> listed;
void (*volatile report)(int) = [](int) {};

template <int kHow>
struct Value {
  Value() = default;
  Value(const Value& other) : number(other.number) {
    Note();
    if constexpr (kHow == 3) total += number;
    if constexpr (kHow == 4) number == 0 || ++total;
  }
  ~Value() {
    last_destroyed = number;
    Note();
    if constexpr (kHow == 3) total -= number;
    if constexpr (kHow == 4) number == 0 || --total;
  }
  void Note() const {
    if constexpr (kHow == 0) report(number);
    if constexpr (kHow == 1) listed.push_back(number);
    if constexpr (kHow == 2) ++histogram[number];
    if constexpr (kHow == 5) histogram[number] += total;
    if constexpr (kHow == 6) std::snprintf(text, sizeof(text), "%d", number);
  }

  int number = 1;
};

template <int kHow>
void Change() {
  tine::Group group = tine::fork_each(2, [owned = std::make_unique<int>(), value = Value<kHow>()](size_t i) mutable {
    if (i == 1) value.number = 2;
  });
  assert(last_destroyed == 1);
  assert(group.join_all().empty() && last_destroyed == 2);
}

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "pointer") Change<0>();
  if (how == "listed") Change<1>();
  if (how == "histogram") Change<2>();
  if (how == "total") Change<3>();
  if (how == "tested") Change<4>();
  if (how == "statistics") Change<5>();
  if (how == "printed") Change<6>();
  if (how == "unused") Change<7>();
}
