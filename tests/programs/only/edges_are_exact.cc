// One large store is cut at the very bytes where places begin and end. Places may overlap, repeat or be empty.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstring>
#include <span>
#include <vector>

int main() {
  std::vector<char> bytes(300000);
  const std::span all(bytes);
  tine::fork([&] { memset(bytes.data(), 1, bytes.size()); },
             {.keep = tine::only(all.subspan(100000, 100001), all.subspan(3, 2), all.subspan(4, 3), all.subspan(3, 2),
                                 all.subspan(50, 0))})
      .join();
  for (size_t i = 0; i < bytes.size(); ++i) assert(bytes[i] == ((3 <= i && i < 7) || (100000 <= i && i <= 200000)));
}
