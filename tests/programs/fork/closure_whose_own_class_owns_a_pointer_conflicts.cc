// Two children may not both take a pointer from the closure that they share.
//
// each: moved destroyed
// conflict: task=0.1 other=0.0 symbol=heap

#include <tine/tine.h>

#include <memory>
#include <string>

struct InArena {
  explicit InArena(int* pointer) : pointer(pointer) {}
  InArena(InArena&& other) : pointer(other.pointer) { other.pointer = nullptr; }
  int* pointer;
};

struct Guarded {
  Guarded() = default;
  Guarded(Guarded&&) = default;
  ~Guarded() {
    if (is_owner) delete pointer;
  }
  int* pointer = new int;
  std::unique_ptr<int> is_owner = std::make_unique<int>();
};

int* out[2];

int main(int, char** argv) {
  const bool moved = std::string(argv[1]) == "moved";
  tine::parallel_for(2, [moved, a = InArena(new int), b = Guarded()](size_t i) mutable {
    int*& pointer = moved ? a.pointer : b.pointer;
    out[i] = pointer;
    pointer = nullptr;
  });
}
