// What a child puts in the place of a file stream is merged.

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <optional>
#include <variant>

using Sink = std::variant<std::ofstream, std::string>;

int main() {
  const std::string text(100, 'x');
  std::vector<Sink> sinks(4);
  std::get<0>(sinks[0]).open("/dev/null");
  tine::parallel_for(3, [&](size_t i) {
    if (i == 2) return tine::fork([&] { sinks[i] = text; }).join();
    sinks[i] = text;
  });
  for (size_t i = 0; i < 3; ++i) assert(std::get<std::string>(sinks[i]) == text);

  tine::fork([&] { std::get<std::string>(sinks[0]) = "short"; }).join();
  assert(std::get<std::string>(sinks[0]) == "short");

  // One stream in another's place arrives as the child left it, but without its file.
  std::optional<std::ofstream> stream(std::in_place, "/dev/null");
  tine::fork([&] { stream.emplace("/dev/null").setstate(std::ios::badbit); }).join();
  assert(stream->is_open() && stream->bad());
  stream->close();
  stream->open("/dev/null");
  assert(*stream << text << std::flush);
}
