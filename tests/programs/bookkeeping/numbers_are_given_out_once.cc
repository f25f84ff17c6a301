// A number that the library gave to a joined child is not given out again.
//
// each: xalloc facet key

#include <pthread.h>
#include <tine/tine.h>

#include <cassert>
#include <ios>
#include <locale>
#include <string>

template <int>
struct Facet : std::locale::facet {
  static inline std::locale::id id;
};

pthread_key_t NewKey() {
  pthread_key_t key;
  assert(pthread_key_create(&key, nullptr) == 0);
  return key;
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  const std::locale classic = std::locale::classic();
  if (kind == "xalloc") {
    const int childs = tine::fork(std::ios_base::xalloc).join();
    assert(std::ios_base::xalloc() != childs);
  } else if (kind == "key") {
    const pthread_key_t childs = tine::fork(NewKey).join();
    assert(NewKey() != childs);
  } else {
    tine::fork([&] { std::locale(classic, new Facet<0>); }).join();
    const std::locale both(std::locale(classic, new Facet<0>), new Facet<1>);
    assert(std::has_facet<Facet<0>>(both) && std::has_facet<Facet<1>>(both));
  }
}
