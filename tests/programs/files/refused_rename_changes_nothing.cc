// A rename that is refused leaves both files as they were.
//
// file: best=baseline
// file: candidate=candidate
// file: own=own
// file: folder/inside=inside

#include <fcntl.h>
#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <cstdio>
#include <fstream>

int main() {
  std::ofstream("/out/best") << "baseline";
  std::ofstream("/out/own") << "own";
  std::ofstream("/out/folder/inside") << "inside";
  tine::fork([] { std::ofstream("/out/candidate") << "candidate"; }).join();
  assert(std::rename("/out/candidate", "/out/best") == -1 && errno == EPERM);
  assert(renameat2(AT_FDCWD, "/out/own", AT_FDCWD, "/out/best", RENAME_NOREPLACE) == -1 && errno == EEXIST);
  assert(renameat2(AT_FDCWD, "/out/own", AT_FDCWD, "/out/best", RENAME_EXCHANGE) == -1 && errno == EINVAL);
  assert(std::rename("/out/own", "/out/folder") == -1 && errno == EISDIR);
}
