// Single forks may pile up, be moved, and be joined in any order. Each has its own snapshot and room to allocate.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <vector>

int version;

int main() {
  std::vector<tine::Task<std::vector<int>>> tasks;
  for (version = 0; version < 200; ++version)
    tasks.push_back(tine::fork([] { return std::vector<int>(1000, version); }));
  for (int i = 199; i >= 0; --i) assert(tasks[i].join() == std::vector<int>(1000, i));
}
