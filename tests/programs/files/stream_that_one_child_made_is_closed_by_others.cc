// A stream that came with a join is like any other: a later child may close it, or open it again, or replace it.
//
// each: close reopen replace close_the_first

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <optional>
#include <string_view>

std::optional<std::ofstream> stream;
std::optional<std::ifstream> input, other;

int main(int, char** argv) {
  const std::string_view how = argv[1];
  if (how != "close_the_first") std::ofstream("/dev/null") << "the parent's own";
  tine::fork([] { stream.emplace("/dev/null"); }).join();
  if (how.starts_with("close")) tine::fork([] { stream->close(); }).join();
  if (how == "reopen") tine::fork([] { stream->close(), stream->open("/dev/null"); }).join();
  if (how == "replace") tine::fork([] { stream.emplace("/dev/null"); }).join();
  tine::fork([] { other.emplace("/dev/zero"); }).join();
  // A fork gives its FILE a buffer.
  tine::fork([] { input.emplace("/dev/zero"), tine::fork([] {}).join(); }).join();
  tine::fork([] { input.emplace("/dev/zero"); }).join();
  tine::fork([] { new std::ifstream(std::move(*other)); }).join();
  assert(stream->is_open() != how.starts_with("close") && !other->is_open());
  if (stream->is_open()) stream->close();
  stream->open("/dev/null");
  assert(*stream << "text" << std::flush);
}
