// zlib's buffers are ordinary memory. So what a child leaves in them is written once, in its place, by the parent.
//
// flags: -lz
// each: w wT

#include <tine/tine.h>
#include <zlib.h>

#include <array>
#include <cassert>
#include <string>

int main(int /*argc*/, char** argv) {
  constexpr int kLines = 50'000;
  gzFile file = gzopen("/tmp/lines", argv[1]);
  tine::fork([=] { gzputs(file, "0\n"); }).join();
  for (int i = 1; i < kLines; ++i) gzprintf(file, "%d\n", i);
  assert(gzclose(file) == Z_OK);

  file = gzopen("/tmp/lines", "r");
  std::array<char, 32> line{};
  for (int i = 0; i < kLines; ++i) assert(gzgets(file, line.data(), line.size()) == std::to_string(i) + "\n");
  assert(gzread(file, line.data(), 1) == 0 && gzclose(file) == Z_OK);
}
