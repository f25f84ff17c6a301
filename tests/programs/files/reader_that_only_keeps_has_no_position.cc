// If only(...) keeps a reader's buffer, or its pointer to that or to its FILE, the child's move reaches its parent.
//
// each: within beside stream
// input: data=0123456789
// stdout: sound
// failure: a child moved on in /in/data

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <cassert>
#include <cstdio>
#include <string>

namespace {

struct Reader {
  int descriptor = open("/in/data", O_RDONLY);
  std::FILE* stream = nullptr;
  char* beside = nullptr;
  std::array<char, 2> within = {};
  size_t used = 2;

  char Next() {
    char* buffer = beside != nullptr ? beside : within.data();
    if (used == 2) {
      stream != nullptr ? void(std::fread(buffer, 1, 2, stream)) : void(read(descriptor, buffer, 2));
      used = 0;
    }
    return buffer[used++];
  }
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  std::array<char, 2> beside = {};
  Reader reader;
  if (how == "beside") reader.beside = beside.data();
  if (how == "stream") reader.stream = fdopen(reader.descriptor, "r");
  char last = reader.Next();
  const auto read_on = [&] { reader.Next(), last = reader.Next(); };

  tine::fork(read_on, {.keep = tine::only(last)}).join();
  const std::string seen = {last, reader.Next(), reader.Next()};
  assert(seen == "212");
  std::puts("sound");

  tine::fork(read_on, {.keep = tine::only(reader)}).join();
  read_on();
}
