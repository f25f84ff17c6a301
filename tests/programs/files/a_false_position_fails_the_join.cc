// Children note where their records go. The first is right. The second's record lands elsewhere, so the parent fails.
//
// each: ftell fgetpos lseek fstat tellp nested
// failure: task 0.1 asked where /out/records ended
// file: records=header 0 1

#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <fstream>
#include <string>

int main(int, char** argv) {
  const std::string how = argv[1];
  FILE* records = fopen("records", "w");
  fputs("header", records);
  fseek(records, 0, SEEK_END);  // Now ftell needs no system call.
  const auto add = [&](size_t i) {
    struct stat status;
    fpos_t position;
    if (how == "ftell" || how == "nested") assert(ftell(records) == 6);
    if (how == "fgetpos") assert(fgetpos(records, &position) == 0);
    if (how == "lseek") assert(lseek(fileno(records), 0, SEEK_CUR) == 6);
    if (how == "fstat") assert(fstat(fileno(records), &status) == 0 && status.st_size == 6);
    if (how == "tellp") assert(std::ofstream("records", std::ios::app).tellp() == 6);
    fprintf(records, " %zu", i);
  };
  tine::parallel_for(2, [&](size_t i) { how == "nested" ? tine::fork([&] { add(i); }).join() : add(i); });
}
