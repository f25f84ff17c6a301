// A child may fill a captured container whose destructor hands its size to the library.

#include <tine/tine.h>

#include <cassert>
#include <memory>
#include <string>
#include <utility>

std::string flushed;

template <class Room>
struct Writer {
  Writer(Room room, size_t size) : room(std::move(room)), size(size) {}
  Writer(Writer&& other) : room(std::move(other.room)), size(std::exchange(other.size, 0)) {}
  ~Writer() {
    if (size != 0) flushed.append(&room[0], size);
  }
  Room room;
  size_t size;
};

template <class Room>
void Check(Room make()) {
  for (const size_t size : {0, 3}) {
    tine::parallel_for(2, [writer = Writer(make(), size)](size_t i) mutable { i == 1 && (writer.size = 2); });
    assert(std::exchange(flushed, "").size() == 2);
  }
}

int main() {
  Check(+[] { return std::make_unique<char[]>(8); });
  Check(+[] { return std::string(8, 'x'); });
}
