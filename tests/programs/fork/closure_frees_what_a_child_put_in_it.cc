// A child replaces a pointer that its closure's destructor reaches only by a detour. The new one is freed, and once.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <sstream>

int freed;

void Free(int* number) {
  if (number != nullptr) freed += *number;
  delete number;
}

struct Guard {
  ~Guard() {
    if (guarded != nullptr) Free(*guarded);
  }
  int** guarded;
};

struct Guarded {
  Guarded() = default;
  Guarded(Guarded&& other) : number(other.number) { other.guard.guarded = nullptr; }
  int* number = new int(1);
  Guard guard{&number};
};

struct Base {
  int* number = new int(1);
};

struct Derived : virtual Base {
  Derived() = default;
  Derived(Derived&& other) : Base(other) { other.owns = false; }
  ~Derived() {
    if (owns) Free(number);
  }
  bool owns = true;
};

template <class Owner>
void Check() {
  freed = 0;
  tine::parallel_for(1, [owner = Owner()](size_t) mutable {
    int* const next = new int(10);
    Free(std::exchange(owner.number, next));
  });
  assert(freed == 11);
}

int main() {
  Check<Guarded>();
  Check<Derived>();
  freed = 0;
  tine::parallel_for(
      1, [number = static_cast<int*>(nullptr), guard = Guard(), owned = std::make_unique<int>()](size_t) mutable {
        number = new int(5);
        guard.guarded = &number;
      });
  assert(freed == 5);
  std::ostringstream stream;
  stream.iword(20) = 1;
  tine::parallel_for(1, [stream = std::move(stream)](size_t) mutable { stream.iword(200) = 1; });
}
