// Tries to use up whatever its argument names.

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

#include "toolchain/guest/gate.h"

namespace {

constexpr std::size_t kTerabyte = std::size_t{1} << 40;
volatile bool forever = true;

void Deep() { tine::fork(Deep).join(); }
void Wide(std::size_t) { tine::parallel_for(16, Wide); }
void DeepAndDirty(char* memory) {
  constexpr std::size_t kBytes = 8 << 20;
  for (std::size_t at = 0; at < kBytes; at += 4096) memory[at] = 1;
  tine::fork([=] { DeepAndDirty(memory); }, {.keep = tine::only()}).join();
}
// No two blocks of it are alike, so none is stored for free.
void PrintFreshText(std::uint64_t lines) {
  for (const std::uint64_t first = tine::io::random(); lines > 0; --lines) printf("%1000lx\n", first + lines);
}

}  // namespace

int main(int, char** argv) {
  const std::string_view what = argv[1];
  char* const huge = static_cast<char*>(malloc(kTerabyte));
  const std::string line(100000, 'x');

  if (what == "depth") Deep();
  if (what == "dirty_depth") DeepAndDirty(huge);
  if (what == "tasks") Wide(0);
  if (what == "group") tine::parallel_for(4'000'000'000, [](std::size_t) {});
  if (what == "impossible_group") tine::parallel_for(~std::size_t{0}, [](std::size_t) {});
  while (what == "forks") new tine::Task<void>(tine::fork([] {}));
  while (what == "text") puts(line.c_str());
  if (what == "fresh_text") PrintFreshText(~0ULL);
  while (what == "childrens_text") tine::parallel_for(16, [](std::size_t) { PrintFreshText(1000); });
  if (what == "failures")
    tine::parallel_for(1 << 30, [&](std::size_t) { throw std::runtime_error(line); }, {.keep = tine::only()});
  if (what == "unjoined_text") {
    auto children = tine::fork_each(100, [&](std::size_t) {
      while (forever) puts(line.c_str());
    });
    while (forever) {
    }
  }
  if (what == "text_at_once") write(1, huge, kTerabyte);
  if (what == "reason")
    tine::parallel_for(10000, [](std::size_t) { throw std::runtime_error(std::string(50 << 20, 'x')); });
  if (what == "file_at_once") tine::output("huge", std::as_bytes(std::span(huge, kTerabyte)));
  if (what == "sparse_file") pwrite(open("/out/sparse", O_WRONLY | O_CREAT, 0644), "x", 1, std::size_t{1} << 62);
  for (std::size_t i = 0; what == "files"; ++i) tine::output(std::to_string(i) + line.substr(0, 200), {});
  if (what == "reducer") tine::fork([] {}, {.reduce = {tine::min(std::span(huge, kTerabyte))}}).join();
  for (std::size_t at = 0; what == "memory" && at < kTerabyte; at += 65536)
    *reinterpret_cast<volatile std::size_t*>(huge + at) = at;
  for (std::size_t at = 0; what == "dense_memory" && at < kTerabyte; at += 65536) {
    memcpy(memset(huge + at, 1, 65536), &at, sizeof at);
  }
  // Most readings of the clock by the API log nothing.
  while (what == "log") tine::guest::CallNode(tine::abi::Call::kNow);
  if (what == "live_read") tine::io::read("endless", 0, kTerabyte);
}
