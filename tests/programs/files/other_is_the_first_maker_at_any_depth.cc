// The report names the child being joined, and the very task that first made the file.
//
// conflict: task=0.1 other=0.0.0 file=report
// file: report=0.0.0

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  tine::parallel_for(
      2, [](size_t) { tine::fork([] { fputs(tine::task_id().c_str(), fopen("/out/report", "w")); }).join(); });
}
