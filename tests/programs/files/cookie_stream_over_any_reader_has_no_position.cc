// A stream from fopencookie is moved by a child's read, whatever it takes its bytes from, and even if it has no buffer.
//
// each: file stream descriptor folder nothing unbuffered
// failure: a child moved on in a stream from fopencookie, so

#include <dirent.h>
#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <functional>
#include <string>

int main(int /*argc*/, char** argv) {
  const std::string source = argv[1];
  std::ofstream("/tmp/letters") << "abcdefghijklmnop";
  FILE* inner = fopen("/tmp/letters", "r");
  std::ifstream stream("/tmp/letters");
  DIR* folder = opendir("/");
  const int descriptor = open("/tmp/letters", O_RDONLY);
  char next = 0;
  std::function<ssize_t(char*)> refill = [&](char* bytes) -> ssize_t {
    if (source == "file") return static_cast<ssize_t>(fread(bytes, 1, 2, inner));
    if (source == "stream") return stream.read(bytes, 2).gcount();
    if (source == "descriptor") return read(descriptor, bytes, 2);
    if (source == "folder") return *bytes = readdir(folder)->d_name[0], 1;
    if (source == "nothing") return memset(bytes, 'y', 2), 2;
    return *bytes = next++, 1;
  };
  const auto call = [](void* cookie, char* bytes, size_t) { return (*static_cast<decltype(refill)*>(cookie))(bytes); };
  FILE* file = fopencookie(&refill, "r", {.read = call});
  if (source == "unbuffered") setvbuf(file, nullptr, _IONBF, 0);
  tine::fork([=] { fgetc(file), fgetc(file), fgetc(file); }).join();
  fgetc(file);
}
