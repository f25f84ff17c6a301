// A copy may give its handle to a map by reference, get it from a getter, or count it by an atomic or in longhand.

#include <tine/tine.h>

#include <atomic>
#include <cassert>
#include <map>
#include <memory>

std::map<int, int> in_map = {{0, 0}, {1, 0}};
std::atomic<int> atomics[2];
int plain[2];

#define COUNTED(Name, raise, lower)                           \
  struct Name {                                               \
    Name() { raise; }                                         \
    Name(const Name& other) : number(other.number) { raise; } \
    ~Name() { lower; }                                        \
    void Reset() { lower, number = 0, raise; }                \
    int Number() const { return number; }                     \
    int number = 1;                                           \
  }
COUNTED(InMap, ++in_map[number], --in_map.find(number)->second);
COUNTED(Atomic, ++atomics[number], --atomics[number]);
COUNTED(ByGetter, ++plain[Number()], --plain[Number()]);
COUNTED(Longhand, plain[number] = plain[number] + 1, plain[number] = plain[number] - 1);

template <class Counted>
void Check(auto& counts) {
  tine::parallel_for(2, [owned = std::make_unique<int>(), one = Counted()](size_t i) mutable {
    if (i == 1) one.Reset();
  });
  assert(counts[0] == 0 && counts[1] == 0);
}

int main() {
  Check<InMap>(in_map);
  Check<Atomic>(atomics);
  Check<ByGetter>(plain);
  Check<Longhand>(plain);
}
