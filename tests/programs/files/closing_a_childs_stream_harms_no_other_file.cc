// No task's file has the number of a stream that an earlier task left open. These two once had, by their names' hashes.
//
// file: boot=boot
// file: test=test

#include <fcntl.h>
#include <sys/select.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <set>
#include <string>

std::set<int> left_open;

void LeaveOneOpen(int more_depth) {
  const int descriptor = open("/dev/null", O_WRONLY);
  assert(left_open.insert(descriptor).second);
  for (int i = 0; i < 4 && more_depth > 0; ++i) tine::fork([=] { LeaveOneOpen(more_depth - 1); }).join();
}

int main() {
  FILE* log = nullptr;
  for (const std::string phase : {"boot", "test"}) {
    tine::parallel_for(576, [&](size_t i) {
      if (i != 288) return;
      FILE* former = std::exchange(log, fopen(("/out/" + phase).c_str(), "w"));
      if (former != nullptr) fclose(former);
      fputs(phase.c_str(), log);
    });
  }
  assert(fileno(log) < FD_SETSIZE);
  LeaveOneOpen(3);
}
