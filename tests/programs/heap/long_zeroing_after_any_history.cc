// A long memset to zero hides whatever was there: inherited, merged or just written, densely or here and there.
//
// stdout: done

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <vector>

constexpr std::size_t kBytes = 12 << 20, kEdge = 1001;

[[gnu::noinline]] void Dirty(std::vector<char>& bytes, std::size_t stride) {
  for (std::size_t at = 0; at < kBytes; at += stride) bytes[at] = 1;
  bytes[kEdge - 1] = bytes[kEdge] = bytes[kBytes - kEdge - 1] = bytes[kBytes - kEdge] = 1;
}

[[gnu::noinline]] void Zero(std::vector<char>& bytes) { memset(&bytes[kEdge], 0, kBytes - 2 * kEdge); }

[[gnu::noinline]] void Check(const std::vector<char>& bytes) {
  assert(bytes[kEdge - 1] == 1 && bytes[kEdge] == 0 && bytes[kBytes - kEdge] == 1);
  assert(memcmp(&bytes[kEdge], &bytes[kEdge + 1], kBytes - 2 * kEdge - 1) == 0);
}

int main() {
  for (const std::size_t stride : {8, 70'001}) {
    std::vector<char> bytes(kBytes);
    const auto all = [&] { Dirty(bytes, stride), Zero(bytes), Check(bytes); };
    all();
    tine::fork(all).join();
    Check(bytes);
    tine::fork([&] { Dirty(bytes, stride); }).join();
    Zero(bytes);
    tine::fork([&] { Check(bytes); }).join();
    Dirty(bytes, stride);
    tine::fork([&] { Zero(bytes); }).join();
    Check(bytes);
  }
  puts("done");
}
