// A stream from fopencookie or fmemopen is a FILE like any other, wherever it keeps its place.
//
// each: global heap wrapped memory
// failure: a child moved on in a stream from f(opencookie|memopen), so
// stdout: sound so far

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <string>

long global_place;
char numbers[50'000];

FILE* OpenCounter(long* place) {
  const auto read = [](void* place, char* bytes, size_t size) -> ssize_t {
    for (size_t i = 0; i < size; ++i) bytes[i] = (*static_cast<long*>(place))++ % 101;
    return size;
  };
  const auto seek = [](void* cookie, off64_t* offset, int whence) {
    long& place = *static_cast<long*>(cookie);
    *offset = place = *offset + (whence == SEEK_CUR ? place : 0);
    return 0;
  };
  return fopencookie(place, "r", {.read = read, .seek = seek});
}

FILE* Wrap(FILE* inner) {
  const auto read = [](void* inner, char* bytes, size_t size) -> ssize_t {
    return fread(bytes, 1, size, static_cast<FILE*>(inner));
  };
  const auto seek = [](void* inner, off64_t* offset, int whence) {
    return fseek(static_cast<FILE*>(inner), *offset, whence);
  };
  return fopencookie(inner, "r", {.read = read, .seek = seek});
}

void ReadOn(FILE* file, long from) {
  for (long i = from; i < from + 20'000; ++i) assert(fgetc(file) == i % 101);
}

int main(int, char** argv) {
  // One that a child made comes whole with its join.
  FILE* childs = tine::fork([] { return OpenCounter(new long()); }).join();
  tine::fork([=] { ReadOn(childs, 0); }).join();
  ReadOn(childs, 20'000);

  const std::string kind = argv[1];
  for (size_t i = 0; i < sizeof numbers; ++i) numbers[i] = i % 101;
  FILE* file = kind == "global" ? OpenCounter(&global_place)
               : kind == "heap" ? OpenCounter(new long())
                                : fmemopen(numbers, sizeof numbers, "r");
  if (kind == "wrapped") file = Wrap(file);
  tine::parallel_for(2, [=](size_t) { ReadOn(file, 0); }, {.keep = tine::only()});
  ReadOn(file, 0);
  tine::fork([=] { ReadOn(file, 20'000); }).join();
  assert(fseek(file, 0, SEEK_SET) == 0);
  ReadOn(file, 0);
  puts("sound so far");
  tine::fork([=] { tine::fork([=] { fgetc(file); }).join(); }).join();
  fgetc(file);
}
