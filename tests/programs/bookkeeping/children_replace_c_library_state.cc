// What the C library keeps on the heap for its parent, each child may replace. The parent's stays as it was.
//
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <clocale>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <cwchar>
#include <string>
#include <vector>

std::tm Replace(int i) {
  const std::string number = std::to_string(i);
  assert(setenv("NAME", number.c_str(), 1) == 0 && unsetenv("HOME") == 0);
  for (int more = 0; more < 40; ++more) assert(setenv(("MORE" + std::to_string(more * i)).c_str(), "x", 1) == 0);
  assert(setenv("TZ", (std::string(3, 'A' + i) + "-" + number).c_str(), 1) == 0);
  assert(strerror(1000 + i) && strsignal(100 + i) && setlocale(LC_ALL, "POSIX"));
  const time_t start = 0;
  return *localtime(&start);
}

int main() {
  Replace(1);
  const char *error = strerror(1001), *signal = strsignal(101);
  char memory[] = "xyz";
  FILE *in_memory = fmemopen(memory, 3, "r"), *wide = fopen("/in/word", "r");
  assert(fgetwc(wide) == 'a');

  std::tm times[4];
  tine::parallel_for(4, [&](size_t i) {
    times[i] = Replace(2 + i);
    assert(fgetc(in_memory) == 'x' && fclose(in_memory) == 0 && fgetwc(wide) == 'b' && fclose(wide) == 0);
  });

  std::vector<std::string> over_whatever_was_freed;
  for (size_t size = 16; size < 20'000; size += 1 + size / 500) over_whatever_was_freed.emplace_back(size, '#');
  for (int i = 0; i < 4; ++i) assert(times[i].tm_hour == 2 + i && times[i].tm_zone == std::string(3, 'C' + i));
  assert(getenv("NAME") == std::string("1") && !getenv("MORE40") && tzname[0] == std::string("BBB"));
  assert(strstr(error, "1001") && strstr(signal, "101"));
  assert(fseek(in_memory, 0, SEEK_SET) == 0 && fseek(wide, 1, SEEK_SET) == 0);
  assert(fgetc(in_memory) == 'x' && fclose(in_memory) == 0 && fgetwc(wide) == 'b' && fclose(wide) == 0);
  assert(Replace(7).tm_hour == 7);

  // What the library has freed is the program's to use again.
  std::vector<std::string> texts(200, std::string(20, ' '));
  tine::parallel_for(texts.size(), [&](size_t i) { texts[i].assign(20, 'x'); });
  for (const std::string& text : texts) assert(text == std::string(20, 'x'));
}
