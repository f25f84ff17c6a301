// A child that has closed a stream may store to the buffer that it was lent, or free it. Its parent's FILE goes on.
//
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <vector>

char for_file[4096], for_stream[4096];

int main() {
  std::vector<char> on_heap(4096);
  FILE* file = fopen("/in/word", "r");
  FILE* other = fopen("/in/word", "r");
  std::ifstream stream;
  setvbuf(file, for_file, _IOFBF, sizeof for_file);
  setvbuf(other, on_heap.data(), _IOFBF, on_heap.size());
  stream.rdbuf()->pubsetbuf(for_stream, sizeof for_stream);
  stream.open("/in/word");
  assert(fgetc(file) == 'a' && fgetc(other) == 'a' && stream.get() == 'a');
  ungetc('z', other);
  tine::fork([&] {
    fclose(file);
    fclose(other);
    stream.close();
    strcpy(for_file, "one");
    strcpy(for_stream, "two");
    on_heap = std::vector<char>(9000, 'x');
  }).join();
  assert(strcmp(for_file, "one") == 0 && strcmp(for_stream, "two") == 0 && on_heap[1] == 'x');
  assert(fgetc(file) == 'b' && fgetc(other) == 'z' && fgetc(other) == 'b' && !stream.is_open());
  fclose(file);
  fclose(other);
}
