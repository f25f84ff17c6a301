// A regression whose tests each write files into a folder of their own. Arguments: tests, files for each, bytes in
// each. The text is random letters out of sixteen, so it compresses to a half: far less than a real log does.
// With a fourth argument it is that one test, of a list.
#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

int main(int argc, char** argv) {
  if (argc < 4) return 2;
  const bool is_listed = argc > 4;
  const std::size_t tests = std::strtoull(argv[1], nullptr, 10);
  const std::size_t files = std::strtoull(argv[2], nullptr, 10);
  const std::size_t bytes = std::strtoull(argv[3], nullptr, 10) / 8 * 8;
  const auto test = [=](std::size_t number) {
    std::uint64_t state = (number + 1) * 0x9e3779b97f4a7c15;
    std::string text(bytes, '\n');
    for (std::size_t file = 0; file < files; ++file) {
      for (std::size_t at = 0; at < bytes; at += 8) {
        state = state * 6364136223846793005U + 1442695040888963407U;
        const std::uint64_t letters = ((state ^ (state >> 32)) & 0x0f0f0f0f0f0f0f0f) + 0x6161616161616161;
        std::memcpy(&text[at], &letters, 8);
      }
      const std::string folder = is_listed ? "/out/" : "/out/test" + std::to_string(number) + "/";
      const std::string name = folder + std::to_string(file) + ".log";
      std::FILE* log = std::fopen(name.c_str(), "w");
      if (log == nullptr || std::fwrite(text.data(), 1, bytes, log) != bytes || std::fclose(log) != 0) std::abort();
    }
  };
  if (is_listed) {
    test(std::stoull(argv[4]));
    if (std::stoull(argv[4]) + 1 < tests) return 0;
  } else {
    tine::parallel_for(tests, test, {.keep = tine::only()});
  }
  // Not on stdout, which is held back until it is saved. The client and the nodes of a local cluster share a clock.
  std::FILE* ended = std::fopen("/out/ended", "w");
  std::fprintf(ended, "%lld\n", static_cast<long long>(tine::io::now().time_since_epoch().count()));
  return std::fclose(ended);
}
