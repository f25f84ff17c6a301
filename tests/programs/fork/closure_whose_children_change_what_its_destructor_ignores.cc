// A member that no destructor reads owns nothing. Every child may walk it, or take its value and reset it.

#include <tine/tine.h>

#include <cassert>
#include <utility>

struct Buffer {
  explicit Buffer(int* at) : at(at) {}
  Buffer(Buffer&& other) : data(std::exchange(other.data, nullptr)), size(std::exchange(other.size, 0)), at(other.at) {}
  ~Buffer() { delete[] data; }

  size_t Flush() {
    const size_t flushed = size;
    size = 0;
    return flushed;
  }

  char* data = new char[8];
  size_t size = 3;
  int* at;
};

int main() {
  int* const places[] = {new int, new int, new int};
  tine::parallel_for(2, [&, buffer = Buffer(places[2])](size_t i) mutable {
    assert(buffer.Flush() == 3 && buffer.at == places[2]);
    buffer.at = places[i];
  });
}
