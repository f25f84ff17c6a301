// A stream from fopencookie has a private buffer. If its place is in its cookie, and a join brings that, then reading on
// would skip what the child read. A cookie that only leads to another file has a private position, like any stream.
//
// each: global heap
// failure: a child read on in a stream from fopencookie
// stdout: sound so far

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <string_view>

long global_place;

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
  return fopencookie(inner, "r", {.read = read});
}

void ReadOn(FILE* file, long from) {
  for (long i = from; i < from + 20'000; ++i) assert(fgetc(file) == i % 101);
}

int main(int, char** argv) {
  FILE* inner = tmpfile();
  for (int i = 0; i < 50'000; ++i) fputc(i % 101, inner);
  rewind(inner);
  FILE* wrapped = Wrap(inner);
  tine::parallel_for(2, [=](size_t) { ReadOn(wrapped, 0), fclose(wrapped); });
  ReadOn(wrapped, 0);

  FILE* childs = tine::fork([] { return OpenCounter(new long()); }).join();
  tine::fork([=] { ReadOn(childs, 0); }).join();
  ReadOn(childs, 20'000);

  FILE* file = OpenCounter(std::string_view(argv[1]) == "heap" ? new long() : &global_place);
  tine::parallel_for(2, [=](size_t) { ReadOn(file, 0); }, {.keep = tine::only()});
  ReadOn(file, 0);
  tine::fork([=] { ReadOn(file, 20'000); }).join();
  rewind(file);
  ReadOn(file, 0);
  puts("sound so far");
  tine::fork([=] { tine::fork([=] { ReadOn(file, 20'000); }).join(); }).join();
  for (int i = 0; i < 20'000; ++i) fgetc(file);
}
