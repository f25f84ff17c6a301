// A counted handle has no move to reset it. The parent destroys it as a child left it.
//
// each: reset assigned array

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <memory>
#include <string>

int references[4], uses_seen;

struct Counted {
  explicit Counted(int number) : number(number) { Acquire(); }
  Counted(const Counted& other) : number(other.number), uses(other.uses) { Acquire(); }
  void operator=(const Counted& other) { --references[number], number = other.number, Acquire(); }
  ~Counted() { --references[number], uses_seen += uses; }
  void Acquire() const { ++references[number]; }
  void Reset() { *this = Counted(0); }

  int number;
  int uses = 0;
};

int main(int, char** argv) {
  const std::string how = argv[1];
  tine::parallel_for(1, [owned = std::make_unique<int>(), one = Counted(1)](size_t) mutable { ++one.uses; });
  assert(uses_seen == 1);
  tine::parallel_for(2, [&, owned = std::make_unique<int>(), one = Counted(1),
                         two = std::array{Counted(2), Counted(2)}](size_t i) mutable {
    if (i == 0) return;
    if (how == "reset") one.Reset();
    if (how == "assigned") one = Counted(3);
    if (how == "array") two[1].Reset();
  });
  for (const int count : references) assert(count == 0);
}
