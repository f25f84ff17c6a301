// However a store through a smashed pointer is compiled, it faults before its mark does. A mark that faulted first
// would be taken for a store that had landed in Tine's memory, and abort the job.

#include <tine/tine.h>

#include <algorithm>
#include <atomic>
#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <string>
#include <vector>

struct Wide {
  long first, words[20], last;
};

Wide wide;
int conditions[64] = {1, 0, 1};
volatile size_t size = 64;

void (*const kStores[])(void*) = {
    [](void* at) { *static_cast<char*>(at) = 7; },
    [](void* at) { *static_cast<long double*>(at) = 7; },
    [](void* at) { static_cast<Wide*>(at)->last = 1, static_cast<Wide*>(at)->first = 2; },
    [](void* at) { wide.first = 1, static_cast<Wide*>(at)->last = 1, wide.last = 2, conditions[5] = 0; },
    [](void* at) { *static_cast<Wide*>(at) = wide; },
    [](void* at) { *static_cast<Wide*>(at) = {}; },
    [](void* at) { new (at) std::string("short"); },
    [](void* at) { new (at) std::vector<int>(size); },
    [](void* at) { static_cast<std::atomic<int>*>(at)->store(1); },
    [](void* at) { std::fill_n(static_cast<int*>(at), size_t{size}, 7); },
    [](void* at) {
      int* __restrict to = static_cast<int*>(at);
      for (int i = 0; i < 64; ++i) {
        if (conditions[i] != 0) to[i] = i;
      }
    },
    [](void* at) { std::memset(at, 7, size); },
    [](void* at) { std::memcpy(at, &wide, size); },
    [](void* at) { std::snprintf(static_cast<char*>(at), size, "%d", conditions[0]); },
    [](void* at) { std::sscanf("7", "%d", static_cast<int*>(at)); },
};

int main() {
  for (const uintptr_t address : {0x756c'615f'6e60UL, 0x7962'2074'6867'6960UL}) {
    auto group = tine::fork_each(std::size(kStores), [&](size_t i) { kStores[i](reinterpret_cast<void*>(address)); });
    const auto failures = group.join_all();
    assert(failures.size() == group.size());
    for (const auto& failed : failures) assert(std::string(failed.what()).starts_with("bad access"));
  }
}
