// ordered MODE NAME=MILLIONS...: forks a child for each pair, which does that much work and prints when it started.
// In mode "guess" the parent gives each its cost. In mode "fail" each then fails.
#include <tine/tine.h>

#include <cstdio>

int main(int argc, char** argv) {
  const std::vector<std::string> pairs(argv + 2, argv + argc);
  const auto name = [&](std::size_t i) { return pairs[i].substr(0, pairs[i].find('=')); };
  const auto millions = [&](std::size_t i) { return std::stod(pairs[i].substr(pairs[i].find('=') + 1)); };
  tine::ForkOptions options = {.keep = tine::only(), .name = name};
  if (std::string_view(argv[1]) == "guess") options.cost = millions;
  const auto run = [&](std::size_t i) {
    std::printf("%s %ld\n", name(i).c_str(), tine::io::now().time_since_epoch().count());
    volatile std::uint64_t state = 1;
    auto left = static_cast<std::uint64_t>(millions(i) * 1e6);
    for (; left > 0; --left) state = (state * state) + 1;
    if (std::string_view(argv[1]) == "fail") throw std::runtime_error("broken");
  };
  return tine::fork_each(pairs.size(), run, options).join_all().empty() ? 0 : 1;
}
