// Not only reading and writing: a seek that was merely refused would leave the stream giving what it had read ahead.
//
// each: fseek seekg seekp fstat ftruncate mmap dup openat chosen_number
// input: word=abcdef
// failure: that a child opened

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <string>

int main(int, char** argv) {
  const std::string use = argv[1];
  FILE* file = tine::fork([] { return fopen("/in/word", "r"); }).join();
  std::fstream stream = tine::fork([] { return std::fstream("/dev/null"); }).join();
  const int folder = tine::fork([] { return open("/in", O_RDONLY); }, {.keep = tine::only()}).join();
  FILE* chosen = tine::fork([] { return fdopen(dup2(open("/dev/null", O_WRONLY), 1), "w"); }).join();
  struct stat status;
  if (use == "fseek") fseek(file, 3, SEEK_SET);
  if (use == "seekg") stream.seekg(3);
  if (use == "seekp") stream.seekp(3);
  if (use == "fstat") fstat(fileno(file), &status);
  if (use == "ftruncate") ftruncate(fileno(file), 0);
  if (use == "mmap") mmap(nullptr, 3, PROT_READ, MAP_PRIVATE, fileno(file), 0);
  if (use == "dup") dup(fileno(file));
  if (use == "openat") openat(folder, "word", O_RDONLY);
  if (use == "chosen_number") fputs("not for the parent's stdout", chosen);
}
