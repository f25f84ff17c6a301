// Two children may not both change a handle in the closure that they share, whatever its destructor does.
//
// each: taken replaced listed pointer counted
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

int closings[4], taken[2];
std::vector<int> free_slots;
void (*volatile release)(int) = [](int) {};

template <int kHow>
struct Slot {
  Slot() = default;
  Slot(Slot&& other) : number(std::exchange(other.number, 0)) {}
  ~Slot() {
    if constexpr (kHow == 0) ++closings[number];
    if constexpr (kHow == 1) free_slots.push_back(number);
    if constexpr (kHow == 2) release(number);
  }
  int number = 1;
};

struct Counted {
  Counted() { --closings[number]; }
  Counted(const Counted& other) : number(other.number) { --closings[number]; }
  ~Counted() { ++closings[number]; }
  int number = 1;
};

template <class Handle>
void Take(int replacement) {
  tine::parallel_for(2, [=, owned = std::make_unique<int>(), handle = Handle()](size_t i) mutable {
    taken[i] = handle.number, handle.number = replacement;
  });
}

int main(int, char** argv) {
  const std::string how = argv[1];
  if (how == "taken") Take<Slot<0>>(0);
  if (how == "replaced") Take<Slot<0>>(2);
  if (how == "listed") Take<Slot<1>>(0);
  if (how == "pointer") Take<Slot<2>>(0);
  if (how == "counted") Take<Counted>(0);
}
