// A child moves a handle out of its closure, which then does not release it. That holds even if making the closure
// copied the handle, or if the child swapped it for one with the same low byte.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <utility>

int references[300];

struct Shared {
  explicit Shared(int number) : number(number) { ++references[number]; }
  Shared(const Shared& other) : Shared(other.number) {}
  Shared(Shared&& other) : number(std::exchange(other.number, 0)) {}
  void operator=(Shared&& other) { std::swap(number, other.number); }
  ~Shared() { references[number] -= number != 0; }
  int number;
};

struct Job {
  ~Job() {}  // So it has no move of its own.
  Shared shared;
};

int main() {
  {
    Shared taken(0);
    tine::parallel_for(1, [&, job = Job{Shared(1)}, owned = std::make_unique<int>()](size_t) mutable {
      taken = std::move(job.shared);
    });
    assert(references[1] == 1);
  }
  Shared other(258);
  tine::parallel_for(
      1, [&, shared = Shared(2), owned = std::make_unique<int>()](size_t) mutable { other = std::move(shared); });
  assert(references[2] == 1 && references[258] == 0);
}
