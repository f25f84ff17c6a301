// An allocator with a state lies before the container's pointer to its buffer. An arena frees nothing, and a short
// string has no buffer to free.
//
// each: vector shrink bits string arena arena_bits arena_string short
// conflict: task=0.1

#include <tine/tine.h>

#include <memory_resource>
#include <string>
#include <vector>

int main(int, char** argv) {
  const std::string how = argv[1];
  char room[4096];
  std::pmr::monotonic_buffer_resource arena(room, sizeof room);
  if (how.starts_with("arena")) std::pmr::set_default_resource(&arena);
  std::string word(14, 'x');
  std::pmr::vector<int> numbers(4);
  if (how == "shrink") numbers.reserve(100);
  std::pmr::vector<bool> bits(256);
  std::pmr::wstring text(100, 'x');
  tine::parallel_for(2, [&](size_t i) {
    if (i == 1) {
      numbers[2] = bits[200] = text[90] = word[12] = 1;
      return;
    }
    if (how == "vector" || how == "arena") numbers.push_back(9);
    if (how == "shrink") numbers.shrink_to_fit();
    if (how.ends_with("bits")) bits.push_back(true);
    if (how.ends_with("string")) text += text;
    if (how == "short") word += word;
  });
}
