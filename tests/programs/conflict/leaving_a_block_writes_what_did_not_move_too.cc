// A vector or a string that frees its block writes all of it, whatever it takes along.
//
// each: emptied shortened refilled assigned realloc child
// conflict: task=0.1 other=0.0 symbol=heap
// stderr_like: task 0.1 freed or moved the block of (448|112) bytes

#include <tine/tine.h>

#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

char copy[100];
volatile size_t size = 50;

int main(int, char** argv) {
  const std::string how = argv[1];
  std::vector<int> numbers(100);
  std::string text(100, 'x');
  char* bytes = static_cast<char*>(std::calloc(100, 1));
  tine::parallel_for(2, [&, at = numbers.data(), letters = text.data(), old = bytes](size_t i) {
    if (i == 0) return void(at[50] = letters[50] = old[50] = 1);
    if (how == "emptied") numbers.clear(), numbers.shrink_to_fit();
    if (how == "shortened") numbers.resize(50), numbers.shrink_to_fit();
    if (how == "refilled") numbers.clear(), numbers.resize(1000);
    if (how == "assigned") text.assign(1000, 'y');
    if (how == "realloc") bytes = static_cast<char*>(std::realloc(bytes, size));
    if (how == "child") tine::fork([=] { std::memcpy(copy, old, size); }).join(), std::free(old);
  });
}
