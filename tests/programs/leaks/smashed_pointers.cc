// A pointer that a bug has made, of text, small numbers or a flipped bit, does the same whatever is mapped or evicted.
// All of these are above the task's memory, so every access fails. But among the marks of the runtime's own TiB a load
// gives 0, and a store that has no mark succeeds. None has one where nothing is kept.
//
// each: keeping_something keeping_nothing
// stdout_like: (0\nby the library\n){2}

#include <tine/tine.h>

#include <atomic>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <string_view>
#include <vector>

int global = 1;

uintptr_t OfText(const char* text) {
  uintptr_t address = 0;
  memcpy(&address, text, strlen(text));
  return address;
}

void (*const kAccesses[])(uintptr_t) = {
    [](uintptr_t at) { printf("%d\n", *reinterpret_cast<volatile char*>(at)); },
    [](uintptr_t at) { *reinterpret_cast<volatile char*>(at) = 7; },
    [](uintptr_t at) { *reinterpret_cast<std::atomic<char>*>(at) += 7; },
    [](uintptr_t at) { setvbuf(stdout, reinterpret_cast<char*>(at), _IOFBF, 4096), puts("by the library"); },
    [](uintptr_t at) { reinterpret_cast<void (*)()>(at)(); },
};

int main(int, char** argv) {
  const bool keeps = std::string_view(argv[1]) == "keeping_something";
  int kept = 0;
  int local = 1;
  std::vector<int> heap(100'000, 1);
  std::vector<uintptr_t> addresses;
  for (const char* text : {"on_alu", "PASSED", "test_A", "12345|", "@@@@@@", "eight by"})
    addresses.push_back(OfText(text));
  for (uintptr_t high : {0x4000, 0x4400, 0x7c00, 0x7fff, 20000, 30000}) addresses.push_back(high << 32);
  for (const int* good : {&global, &local, &heap[50'000]}) addresses.push_back(uintptr_t(good) ^ uintptr_t{1} << 46);
  addresses.insert(addresses.end(), {~uintptr_t{0}, 0x3ff0'0000'0000'0000, 0xdead'beef'dead'beef});

  const size_t kinds = std::size(kAccesses);
  auto group = tine::fork_each(addresses.size() * kinds,
                               [&](size_t i) {
                                 global = local = 2;
                                 for (int& number : heap) number = 2;
                                 kAccesses[i % kinds](addresses[i / kinds]);
                               },
                               {.keep = keeps ? tine::only(kept) : tine::only()});
  const auto failures = group.join_all();
  std::vector<size_t> expected, failed_ones;
  for (size_t i = 0; i < group.size(); ++i) {
    const uintptr_t marked = addresses[i / kinds] - 0x4085'cfff'0000;
    const bool is_mark = marked >= 59ULL << 40 && marked < 60ULL << 40;
    if (!is_mark || (keeps && i % kinds == 1) || i % kinds == 4) expected.push_back(i);
  }
  for (const auto& failed : failures) failed_ones.push_back(failed.index);
  assert(failed_ones == expected);
  for (const auto& failed : failures) assert(std::string_view(failed.what()).starts_with("bad access"));
}
