// Children may each use one scratch name. Their parent cannot read what they left, or measure it if several resized it.
//
// each: new stat fstat ftell
// stdout: sound
// failure: a child changed /tmp/\w+, and a scratch file is never merged

#include <fcntl.h>
#include <sys/stat.h>
#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <string>

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  std::ofstream("/tmp/errors").flush();
  for (int round = 0; round < 2; ++round) {
    tine::parallel_for(2, [](size_t i) {
      std::ofstream("/tmp/own") << i;
      assert(std::ifstream("/tmp/own").get() == "01"[i]);
      std::ofstream("/tmp/errors", std::ios::app) << "error\n";
    });
    assert(std::filesystem::is_regular_file("/tmp/errors"));
  }
  std::ofstream("/tmp/errors", std::ios::app) << "end\n";
  std::puts("sound");

  struct stat status = {};
  if (how == "new") std::ifstream("/tmp/own").get();
  if (how == "stat") stat("/tmp/errors", &status);
  if (how == "fstat") fstat(open("/tmp/errors", O_RDONLY), &status);
  if (how == "ftell") std::ftell(std::fopen("/tmp/errors", "a"));
}
