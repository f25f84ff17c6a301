// What the libraries merely hold for the program is merged like a global.
//
// each: hsearch specific sbrk handler

#include <pthread.h>
#include <search.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <new>
#include <string>

int main(int, char** argv) {
  const std::string kind = argv[1];
  if (kind == "hsearch") {
    static char key[] = "key";
    assert(hcreate(10));
    tine::fork([] { hsearch({key, key}, ENTER); }).join();
    assert(hsearch({key, nullptr}, FIND) != nullptr);
  } else if (kind == "specific") {
    pthread_key_t keys[70];  // Beyond 32, the values are on the heap.
    for (pthread_key_t& key : keys) assert(pthread_key_create(&key, nullptr) == 0);
    tine::parallel_for(3, [&](size_t i) { pthread_setspecific(keys[i == 0 ? 0 : 31 + 38 * (i - 1)], argv + i); });
    assert(pthread_getspecific(keys[0]) == argv && pthread_getspecific(keys[31]) == argv + 1);
    assert(pthread_getspecific(keys[69]) == argv + 2);
  } else if (kind == "sbrk") {
    char* arena = static_cast<char*>(sbrk(4));
    tine::parallel_for(4, [&](size_t i) { arena[i] = 'a' + i; });
    assert(std::string(arena, 4) == "abcd");
    void* childs = tine::fork([] { return sbrk(100); }).join();
    assert(sbrk(100) != childs);
  } else {
    tine::fork([] { std::set_new_handler(std::abort); }).join();
    assert(std::get_new_handler() == std::abort);
  }
}
