// The second maker conflicts at its own join.
//
// conflict: task=0.0 other=0.0.0 file=report
// file: report=0.0.0

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

void Make() { fputs(tine::task_id().c_str(), fopen("/out/report", "w")); }

int main() {
  tine::fork([] {
    tine::fork(Make).join();
    Make();
  }).join();
}
