// Each way in which two tasks can come to write one byte. The tests find lines by the words in their comments.
// clang-format off
#include <tine/tine.h>

#include <cstring>
#include <string>

int shared;
char text[64];
std::string name = "long enough to be on the heap";
int* block = new int;

int main(int, char** argv) {
  const std::string how = argv[1];
  auto first = tine::fork([&] {
    if (how == "nested") {
      tine::parallel_for(3, [](std::size_t i) {
        if (i == 1) shared = 0;  // grandchild
      });
    } else if (how == "library") {
      std::strcpy(text, argv[1]);  // strcpy
    } else if (how == "string") {
      name[0] = 'L';  // element
    } else if (how == "free") {
      delete block;  // delete
    } else {
      shared = 0;  // same value
    }
  });
  if (how == "parent") {
    tine::fork([] {}).join();
    shared = 3;  // parent
    first.join();
  }
  auto second = tine::fork([&] {
    if (how == "library") text[2] = 'x';  // character
    if (how == "string") name.assign(20, 'x');  // assign
    if (how == "free") *block = 4;  // use
    if (how == "siblings" || how == "nested") shared = 2;  // second
  });
  first.join();
  second.join();
}
