// The C library would silently use UTC. A rule needs no file.
//
// failure: no file for the time zone Europe/Berlin
// stdout: 0 0 1

#include <cstdio>
#include <cstdlib>
#include <ctime>

int HourIn(const char* zone) {
  setenv("TZ", zone, 1);
  const time_t start = 0;
  return localtime(&start)->tm_hour;
}

int main() {
  printf("%d %d %d\n", HourIn("UTC"), HourIn(""), HourIn("CET-1CEST"));
  HourIn("Europe/Berlin");
}
