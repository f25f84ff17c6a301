// Children with no room of their own keep so much of the common heap that some pick the same addresses. Those have a
// second try, under the same name, and only its text, files, reductions and writes count. Stderr lists them.
//
// logged: yes
// stdout_like: (0\.\d+ 0\.\d+\.0 \d+\n){64}
// file_like: last=0\.63

#include <tine/tine.h>

#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>

constexpr size_t kChildren = 64;
constexpr size_t kBytes = size_t{60} << 30;
constexpr std::uintptr_t kCommonHeap = std::uintptr_t{43} << 40;
char* kept[kChildren];
size_t sum;

void Keep(size_t i) {
  assert(tine::task_id() == "0." + std::to_string(i));
  printf("%s ", tine::task_id().c_str());
  tine::fork([i] {
    printf("%s %ld\n", tine::task_id().c_str(), tine::io::now().time_since_epoch().count());
    kept[i] = static_cast<char*>(calloc(kBytes, 1));
    kept[i][0] = kept[i][kBytes - 1] = static_cast<char>(i + 1);
  }).join();
  sum += i;
  if (i == kChildren - 1) std::ofstream("/out/last") << tine::task_id();
}

int main() {
  auto group = tine::fork_each(5000, [](size_t i) { i < kChildren ? Keep(i) : void(); }, {.reduce = {tine::sum(sum)}});
  for (size_t i = 0; i < kChildren; ++i) group.join_next();
  assert(sum == kChildren * (kChildren - 1) / 2);
  size_t granted = 0;
  for (size_t i = 0; i < kChildren; ++i) {
    assert(kept[i][0] == static_cast<char>(i + 1) && kept[i][kBytes - 1] == kept[i][0] && kept[i][kBytes / 2] == 0);
    for (size_t j = 0; j < i; ++j) assert(std::abs(kept[i] - kept[j]) >= std::ptrdiff_t{kBytes});
    if (reinterpret_cast<std::uintptr_t>(kept[i]) >= kCommonHeap) continue;
    ++granted;
    fprintf(stderr, "%zu\n", i);
  }
  assert(granted > 0 && granted < kChildren / 2);  // Or this tests nothing.
}
