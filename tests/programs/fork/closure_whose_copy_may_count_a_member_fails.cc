// Where nothing shows whether a copy counts a reference by a member, one child's change to that fails the parent. To
// merge it, or not to, would be a guess.
//
// each: pointer listed histogram total tested statistics
// failure: a child changed a member of a captured object.*change a local copy

#include <tine/tine.h>

#include <memory>
#include <string>
#include <vector>

int histogram[3], total;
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
    Note();
    if constexpr (kHow == 3) total -= number;
    if constexpr (kHow == 4) number == 0 || --total;
  }
  void Note() const {
    if constexpr (kHow == 0) report(number);
    if constexpr (kHow == 1) listed.push_back(number);
    if constexpr (kHow == 2) ++histogram[number];
    if constexpr (kHow == 5) histogram[number] += total;
  }

  int number = 1;
};

template <int kHow>
void Change() {
  tine::parallel_for(2,
                     [owned = std::make_unique<int>(), value = Value<kHow>()](size_t i) mutable { value.number += i; });
}

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "pointer") Change<0>();
  if (how == "listed") Change<1>();
  if (how == "histogram") Change<2>();
  if (how == "total") Change<3>();
  if (how == "tested") Change<4>();
  if (how == "statistics") Change<5>();
}
