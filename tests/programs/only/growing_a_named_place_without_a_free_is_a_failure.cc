// A named container fails the child that grows it, even if its room was no block of the heap.
//
// each: string moved_in arena reserved empty parent
// failure: place at 0x\w+ (grew or moved|was freed) before the join

#include <tine/tine.h>

#include <memory_resource>
#include <string>
#include <vector>

int main(int, char** argv) {
  const std::string how = argv[1];
  std::string verdict = "unset";
  std::vector<int> reserved(4), empty;
  reserved.reserve(8);
  std::pmr::monotonic_buffer_resource arena;
  std::pmr::vector<long> bins(4, &arena);
  const auto grow = [&] {
    if (how == "string") verdict = "mismatch in cycle 812, at address 0x80001000";
    if (how == "moved_in") verdict = std::string(40, 'x');
    if (how == "arena") bins.push_back(0);
    if (how == "reserved") reserved.push_back(1);
    if (how == "empty") empty.push_back(1);
    ++bins[0];
  };
  auto child = tine::fork(grow, {.keep = tine::only(verdict, reserved, empty), .reduce = {tine::sum(bins)}});
  if (how == "parent") bins.push_back(0);
  child.join();
}
