// Children write every fourth byte of many blocks, and whole blocks of their own.

#include <tine/tine.h>

#include <cassert>
#include <cstring>
#include <vector>

int main() {
  std::vector<unsigned char> striped(1 << 20), sliced(4 * 1000003);
  tine::parallel_for(4, [&](size_t i) {
    for (size_t at = i; at < striped.size(); at += 4) striped[at] = at % 251;
    memset(&sliced[i * 1000003], i + 1, 1000003);
  });
  for (size_t at = 0; at < striped.size(); ++at) assert(striped[at] == at % 251);
  for (size_t at = 0; at < sliced.size(); ++at) assert(sliced[at] == at / 1000003 + 1);
}
