// What tests/debugging/test_debug.py looks at in gdb. It finds lines by the words in their comments.
// clang-format off
#include <sys/socket.h>
#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <map>
#include <string>
#include <vector>

int counter = 7;
int slots[8];
long total;
long wide[12];
volatile bool spin;
thread_local int mine = 11;
std::string title = "a title that is too long to be stored inline";
std::vector<int> primes = {2, 3, 5};
std::map<std::string, int> ages = {{"ada", 36}};
std::vector<long> far;

[[gnu::noinline]] int Square(int n) {
  return n * n;  // square
}

[[gnu::noinline, gnu::used, gnu::retain]] double Halve(double x) { return x / 2 + mine; }

[[gnu::noinline]] void Work(int index) {
  std::printf("child %d at %ld\n", index, long(tine::io::now().time_since_epoch().count()));  // work
  std::fflush(stdout);  // flush
  for (int i = 0; i < 100; ++i) counter += Square(i) + far[i * 40'000] % 2;  // loop
  wide[9] = 5;  // wide
  while (spin) continue;  // spin
}

[[gnu::noinline]] void Break(std::string_view how) {
  if (how == "null") *static_cast<volatile int*>(nullptr) = 1;  // null
  if (how == "throw") throw std::runtime_error("thrown");  // throw
  if (how == "divide") counter = counter / slots[7];  // divide
  if (how == "call") reinterpret_cast<void (*)()>(wide[0])();  // call
  if (how == "hang") for (spin = true; spin;) continue;  // hang
  if (how == "socket") socket(AF_UNIX, SOCK_STREAM, 0);  // socket
  assert(how != "assert");  // assert
}

int main(int argc, char** argv) {
  const std::string_view mode = argc > 1 ? argv[1] : "";  // main
  far.resize(4'000'000, 4);
  const auto each = [&](std::size_t i) {
    slots[i] = Square(i + 1);  // closure
    total += 100;
    Work(i);
  };
  tine::parallel_for(4, each, {.keep = tine::only(slots), .reduce = {tine::sum(total)}});  // group
  counter = 8;  // after group
  auto task = tine::fork([] { return tine::fork([] { return slots[4] = 25; }).join() + 1; });
  const int value = task.join();  // join
  std::printf("value %d\n", value);  // after join
  if (mode == "wait") tine::fork([] { spin = true; std::printf("%5000s\n", "spinning"); std::fflush(stdout); while (spin) continue; }).join();  // wait
  if (!mode.empty()) tine::fork([&] { Break(mode); }, {.max_ticks = 1000}).join();  // fork break
}
