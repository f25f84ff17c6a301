// only(...) keeps a container's elements and not its size, so a child that leaves it shorter fails.
//
// each: string pop clear reduced
// stdout: sound
// failure: place at 0x\w+ shrank before the join

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <string>
#include <vector>

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  std::string verdict = "unset";
  std::vector<int> pending(4), bins(4);
  const tine::ForkOptions options = {.keep = tine::only(verdict, pending), .reduce = {tine::sum(bins)}};

  pending.pop_back();
  tine::fork([&] { pending.clear(), pending.resize(3, 7); }, options).join();
  assert(pending == std::vector(3, 7));
  std::puts("sound");

  const auto shrink = [&] {
    if (how == "string") verdict = "ok";
    if (how == "pop") pending.pop_back();
    if (how == "clear") pending.clear();
    if (how == "reduced") bins.resize(1);
  };
  tine::fork(shrink, options).join();
}
