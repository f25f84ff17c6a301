// Files under /out are the job's outputs, as they are when their task ends.
//
// file: stream=12 ab
// file: patched=aXc\x00\x00Z
// file: appended=one two
// file: truncated=new
// file: empty=
// file: renamed=moved
// file: logs/deep/name=nested

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <filesystem>
#include <fstream>

int main() {
  tine::fork([] {
    std::ofstream("/out/stream") << 12 << " ab";
    const int fd = open("/out/patched", O_RDWR | O_CREAT, 0644);
    assert(write(fd, "abc", 3) == 3 && pwrite(fd, "X", 1, 1) == 1 && lseek(fd, 5, SEEK_SET) == 5 &&
           write(fd, "Z", 1) == 1);
    std::ofstream("/out/appended") << "one";
    std::ofstream("/out/appended", std::ios::app) << " two";
    std::ofstream("/out/truncated") << "something long";
    std::ofstream("/out/truncated") << "new";
    std::ofstream("/out/removed") << "gone";
    std::ofstream("/out/temporary") << "moved";
    assert(unlink("/out/removed") == 0 && rename("/out/temporary", "/out/renamed") == 0);
  }).join();
  tine::output("empty", {});
  std::filesystem::create_directories("/out/logs/deep");
  std::ofstream("/out/logs/deep/name") << "nested";
}
