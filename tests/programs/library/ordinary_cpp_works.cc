// Arguments, containers, strings, virtual calls, exceptions, longjmp and thread-local objects work in any task.
//
// arguments: one '' 'two words' --flag
// stdout: [one][][two words][--flag]

#include <tine/tine.h>

#include <cassert>
#include <csetjmp>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

struct Shape {
  virtual ~Shape() = default;
};
struct Square : Shape {};
thread_local std::string per_thread(40, 't');

void Check(size_t) {
  std::unordered_map<std::string, int> counts;
  for (int i = 0; i < 1000; ++i) ++counts[std::to_string(i % 10)];
  const std::unique_ptr<Shape> shape = std::make_unique<Square>();
  assert(counts["7"] == 100 && dynamic_cast<Square*>(shape.get()) && per_thread.size() == 40);
  try {
    std::stoi("x");
    abort();
  } catch (const std::invalid_argument&) {
  }
  jmp_buf place;
  if (!setjmp(place)) longjmp(place, 1);
  std::once_flag once;
  std::call_once(once, [&] { counts.clear(); });
  assert(counts.empty());
}

int main(int argc, char** argv) {
  Check(0);
  tine::parallel_for(2, Check);
  for (int i = 1; i < argc; ++i) printf("[%s]", argv[i]);
  puts("");
}
