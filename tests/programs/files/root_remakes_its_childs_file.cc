// The root has no join of its own, but it too must not lose a file quietly.
//
// conflict: task=0 other=0.0 file=report
// file: report=0.0

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

void Make() { fputs(tine::task_id().c_str(), fopen("/out/report", "w")); }

int main() {
  tine::fork(Make).join();
  Make();
}
