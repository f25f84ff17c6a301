// only() keeps all of an object that holds its elements within itself, and just the elements of a view.

#include <tine/tine.h>

#include <array>
#include <cassert>
#include <span>

struct Queue {
  int count = 0;
  int items[4] = {};

  int* begin() { return items; }
  int* end() { return items + count; }
} queue;

struct Verdicts : std::array<int, 2> {
  int errors;
} verdicts;

struct {
  std::span<int> view = viewed;
  int viewed[2] = {};
} window;

int main() {
  tine::fork(
      [] {
        queue.items[queue.count++] = 7;
        verdicts[1] = verdicts.errors = 3;
        window.view[1] = 5;
        window.view = {};
      },
      {.keep = tine::only(queue, verdicts, window.view)})
      .join();
  assert(queue.count == 1 && queue.items[0] == 7 && verdicts[1] == 3 && verdicts.errors == 3);
  assert(window.viewed[1] == 5 && window.view.size() == 2);
}
