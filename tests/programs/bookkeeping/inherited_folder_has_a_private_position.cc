// Each task reads on from where an inherited DIR was at the fork, and may close it.
//
// each: opendir fdopendir

#include <dirent.h>
#include <fcntl.h>
#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <string>

std::string RestOf(DIR* folder) {
  std::string names;
  while (const dirent* entry = readdir(folder)) names += entry->d_name;
  return names;
}

int main(int, char** argv) {
  for (const char* name : {"/tmp/a", "/tmp/b", "/tmp/c"}) std::ofstream{name};
  DIR* const folder = argv[1] == std::string("opendir") ? opendir("/tmp") : fdopendir(open("/tmp", O_RDONLY));
  while (readdir(folder)->d_name != std::string("a")) {
  }
  tine::parallel_for(3, [&](size_t i) {
    assert(RestOf(folder) == "bc");
    rewinddir(folder);
    assert(RestOf(folder).ends_with("abc"));
    if (i != 0) assert(closedir(folder) == 0);
  });
  assert(RestOf(folder) == "bc" && closedir(folder) == 0);
}
