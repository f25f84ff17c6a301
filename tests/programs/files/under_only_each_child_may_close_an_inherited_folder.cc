// Under only(...) each child reads on from where an inherited DIR was at the fork, and may rewind or close it.
//
// each: opendir fdopendir

#include <dirent.h>
#include <fcntl.h>
#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <string>

namespace {

std::string RestOf(DIR* folder) {
  std::string names;
  while (const dirent* entry = readdir(folder)) names += entry->d_name;
  return names;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  for (const char* name : {"/tmp/a", "/tmp/b", "/tmp/c"}) std::ofstream(name).close();
  DIR* const folder = argv[1] == std::string("opendir") ? opendir("/tmp") : fdopendir(open("/tmp", O_RDONLY));
  while (readdir(folder)->d_name != std::string("a")) continue;
  const auto read_on = [&](size_t i) {
    assert(RestOf(folder) == "bc");
    rewinddir(folder);
    assert(RestOf(folder).ends_with("abc"));
    if (i != 0) assert(closedir(folder) == 0);
  };
  tine::parallel_for(3, read_on, {.keep = tine::only()});
  assert(RestOf(folder) == "bc" && closedir(folder) == 0);
}
