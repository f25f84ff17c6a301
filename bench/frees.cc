// What it costs that a free writes all of its block. See journal/frees.md.
//
//   tine c++ -O2 bench/frees.cc -o frees && time tine run --slots 1 frees -- CASE
#include <sys/mman.h>
#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kTurns = 50'000'000;

// Frees and allocates in turn, at random among `live` objects that were there before the fork.
void Churn(std::size_t live, bool has_child) {
  std::vector<void*> objects(live);
  for (void*& object : objects) object = std::malloc(48);
  tine::Group group = tine::fork_each(has_child ? 1 : 0, [](std::size_t) {});
  std::minstd_rand random;
  for (std::size_t turn = 0; turn < kTurns; ++turn) {
    void*& object = objects[random() & (live - 1)];
    std::free(object);
    object = std::malloc(48);
  }
  group.join_all();
}

void ReplaceStrings() {
  std::vector<std::string> names(50'000, std::string(100, 'x'));
  tine::parallel_for(names.size(), [&](std::size_t i) { names[i] = std::string(200, 'y'); });
}

// Each child frees a map whose nodes lie among those of the others, in no order.
void ClearMaps() {
  std::vector<std::map<unsigned, int>> maps(8);
  std::minstd_rand random;
  for (int i = 0; i < 2'000'000; ++i) maps[random() % maps.size()][random()] = i;
  tine::parallel_for(maps.size(), [&](std::size_t i) { maps[i].clear(); });
}

void GrowVector() {
  std::vector<char> bytes(256 << 20, 1);
  tine::fork([&] { bytes.push_back(2); }).join();
}

void UnmapTerabyte() {
  void* const pages = mmap(nullptr, 1UL << 40, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  tine::fork([=] { munmap(pages, 1UL << 40); }).join();
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> cases = {
      {"alone", [] { Churn(256, false); }},
      {"few", [] { Churn(256, true); }},
      {"many", [] { Churn(1 << 17, true); }},
      {"strings", ReplaceStrings},
      {"maps", ClearMaps},
      {"vector", GrowVector},
      {"terabyte", UnmapTerabyte},
  };
  const auto chosen = cases.find(argc == 2 ? argv[1] : "");
  if (chosen != cases.end()) return chosen->second(), 0;
  for (const auto& [name, run] : cases) std::fprintf(stderr, "usage: frees %s\n", name.c_str());
  return 2;
}
