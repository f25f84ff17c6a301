// A store to a buffer that another task has moved elsewhere would be lost, so it conflicts.
//
// each: push_back resize reserve insert shrink huge bits string realloc deep parent
// conflict: task=0.1

#include <tine/tine.h>

#include <cstdlib>
#include <string>
#include <vector>

int main(int, char** argv) {
  const std::string how = argv[1];
  std::vector<int> numbers(how == "huge" ? 1 << 20 : 4);
  if (how == "shrink") numbers.reserve(100);
  std::vector<bool> bits(256);
  std::string text(100, 'x');
  char* bytes = static_cast<char*>(std::calloc(100, 1));

  tine::Group group = tine::fork_each(2, [&](size_t i) {
    if (i == 1) {
      numbers[numbers.size() / 2] = bits[200] = text[50] = bytes[50] = 1;
      return;
    }
    if (how == "push_back" || how == "huge") numbers.push_back(9);
    if (how == "resize") numbers.resize(100);
    if (how == "reserve") numbers.reserve(100);
    if (how == "insert") numbers.insert(numbers.begin(), {1, 2, 3});
    if (how == "shrink") numbers.shrink_to_fit();
    if (how == "bits") bits.push_back(true);
    if (how == "string") text += text;
    if (how == "realloc") bytes = static_cast<char*>(std::realloc(bytes, 1000));
    if (how == "deep") tine::fork([&] { numbers.push_back(9); }).join();
  });
  if (how == "parent") numbers.push_back(9);
  group.join_all();
}
