// One task's file cannot be another's folder: the outputs could not be written out.
//
// each: file_first folder_first
// conflict: task=0.1 other=0.0
// file_like: logs(/a)?=

#include <tine/tine.h>

#include <cstring>

int main(int, char** argv) {
  const bool file_first = !strcmp(argv[1], "file_first");
  tine::parallel_for(2, [=](size_t i) { tine::output((i == 0) == file_first ? "logs" : "logs/a", {}); });
}
