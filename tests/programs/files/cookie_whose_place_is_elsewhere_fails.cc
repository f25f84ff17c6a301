// A stream from fopencookie that takes its bytes from no other file keeps its place in memory, wherever that is. Those
// that read another file, have no place, or never read ahead go on working.
//
// failure: a child read on in a stream from fopencookie
// stdout: sound so far

#include <dirent.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <fstream>

FILE* inner;
std::ifstream stream;
DIR* folder;
int descriptor;
long refills, *place = new long();

FILE* Open(cookie_read_function_t* read) { return fopencookie(nullptr, "r", {.read = read}); }

// Returns what the parent reads after a child has.
int ReadTwice(FILE* file) {
  tine::fork([=] { fgetc(file), ++refills, fgetc(file), fgetc(file); }).join();
  return fgetc(file);
}

ssize_t Count(void*, char* bytes, size_t) { return *bytes = (*place)++, 1; }

int main() {
  std::ofstream("/tmp/letters") << "abcdefghijklmnop";
  inner = fopen("/tmp/letters", "r"), stream.open("/tmp/letters"), folder = opendir("/");
  descriptor = fileno(fopen("/tmp/letters", "r"));
  fgetc(inner), stream.get(), readdir(folder);
  assert(ReadTwice(Open([](void*, char* bytes, size_t) -> ssize_t { return ++refills, fread(bytes, 1, 2, inner); })) ==
         'b');
  assert(ReadTwice(Open([](void*, char* bytes, size_t) { return ++refills, stream.readsome(bytes, 2); })) == 'b');
  assert(ReadTwice(Open([](void*, char* bytes, size_t) { return ++refills, read(descriptor, bytes, 2); })) == 'a');
  assert(ReadTwice(
             Open([](void*, char* bytes, size_t) -> ssize_t { return ++refills, *bytes = !readdir(folder), 1; })) == 0);
  assert(ReadTwice(Open([](void*, char* bytes, size_t) -> ssize_t { return memset(bytes, 'y', 2), 2; })) == 'y');

  FILE* unbuffered = Open(Count);
  setvbuf(unbuffered, nullptr, _IONBF, 0);
  assert(ReadTwice(unbuffered) == 3);
  puts("sound so far");
  ReadTwice(Open(Count));
}
