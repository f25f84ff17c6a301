// Its digits do not make it a rule.
//
// failure: no file for the time zone /usr/share/zoneinfo/Etc/GMT.5

#include <cstdlib>
#include <ctime>

int main() {
  setenv("TZ", "/usr/share/zoneinfo/Etc/GMT+5", 1);
  tzset();
}
