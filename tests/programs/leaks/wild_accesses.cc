// A stray access does the same whether its page is cached, absent, or was mapped for an earlier task.
//
// input: data=abc
// stdout_like: (?s).+

#include <tine/tine.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <vector>

extern char end;

int main() {
  int local = 0;
  const auto at = [](const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); };
  const uintptr_t deeper_stack =
      tine::fork([&] { return tine::fork([&] { return at(__builtin_frame_address(0)); }).join(); }).join();
  std::vector<uintptr_t> addresses = {
      0, 4096, 0x7fff'ffff'e000, 0x7fff'f7ff'0000, 0x5555'5555'4000, 0xffff'8000'0000'0000, deeper_stack};
  for (uintptr_t base : {at(&end), at(&local), at(malloc(100)), at(tine::input("data").data())}) {
    for (long offset : {-(9L << 20), -70000L, 5000L, 70000L, 1L << 30}) addresses.push_back(base + offset);
  }
  for (int shift = 32; shift < 46; ++shift) addresses.push_back(uintptr_t{1} << shift);
  auto group = tine::fork_each(addresses.size() * 4,
                               [&](size_t i) {
                                 auto* byte = reinterpret_cast<volatile char*>(addresses[i / 4]);
                                 if (i % 2)
                                   *byte = 1;
                                 else
                                   printf("%d ", *byte);
                               },
                               {.keep = tine::only()});
  for (const auto& failed : group.join_all()) puts(failed.what());
}
