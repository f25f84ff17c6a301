// The C library's string, formatting and reading functions count as stores, though here they change nothing.
//
// each: memset memcpy memmove strcpy strncpy stpcpy strcat sprintf snprintf strftime sscanf fread fgets read pread
// input: word=777
// flags: -fno-builtin
// conflict: task=0.1 other=0.0 symbol=text+8

#include <tine/tine.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <string_view>

char text[32] = "--------777";
char* const place = text + 8;

void Fill(std::string_view how) {
  FILE* file = fopen("/in/word", "r");
  const tm date = {};
  if (how == "memset") memset(place, '7', 3);
  if (how == "memcpy") memcpy(place, "777", 3);
  if (how == "memmove") memmove(place, place + 1, 2);
  if (how == "strcpy") strcpy(place, "777");
  if (how == "strncpy") strncpy(place, "777", 10);
  if (how == "stpcpy") stpcpy(place, "777");
  if (how == "strcat") {
    std::atomic_ref(*place) -= '7';
    strcat(text, "777");
  }
  if (how == "sprintf") sprintf(place, "%d", 777);
  if (how == "snprintf") snprintf(place, 4, "%d", 7777);
  if (how == "strftime") strftime(place, 10, "777", &date);
  if (how == "sscanf") sscanf("777", "%s", place);
  if (how == "fread") fread(place, 1, 10, file);
  if (how == "fgets") fgets(place, 10, file);
  if (how == "read") read(fileno(file), place, 10);
  if (how == "pread") pread(fileno(file), place, 10, 0);
}

int main(int, char** argv) {
  tine::parallel_for(2, [=](size_t) { Fill(argv[1]); });
}
