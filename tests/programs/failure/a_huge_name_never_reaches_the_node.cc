// A name of megabytes would be copied many times over on its way to the lead and into the log, past a node's --memory.
//
// each: live input output
// failure: the name of a file has 500\d{4} bytes; it may have 4096

#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <cstdio>
#include <string>

int main(int, char** argv) {
  const std::string_view use = argv[1];
  const std::string name(5'000'000, 'x');
  // A path is refused as on Linux.
  assert(fopen(("/out/" + name).c_str(), "w") == nullptr && errno == ENAMETOOLONG);
  assert(fopen("/tmp/old", "w") && rename("/tmp/old", ("/tmp/" + name).c_str()) == -1 && errno == ENAMETOOLONG);
  if (use == "live") tine::io::read(name, 0, 1);
  if (use == "input") tine::input(name);
  if (use == "output") tine::output(name, {});
}
