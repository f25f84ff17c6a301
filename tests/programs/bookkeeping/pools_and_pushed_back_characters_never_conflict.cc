// Nor do a key that a child makes and deletes, or a wide FILE's pushed-back text.
//
// each: pool key ungetwc
// input: digits=0123456789

#include <pthread.h>
#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cwchar>
#include <memory_resource>
#include <string>
#include <vector>

int main(int, char** argv) {
  const std::string use = argv[1];
  FILE* wide = fopen("/in/digits", "r");
  ungetwc(L'!', wide);
  fgetwc(wide);

  tine::parallel_for(3, [&](size_t i) {
    if (use == "pool") {
      std::pmr::synchronized_pool_resource pool;
      assert(std::pmr::vector<int>(100, &pool).size() == 100);
    } else if (use == "key") {
      for (int round = 0; round < 2; ++round) {
        pthread_key_t key;
        assert(pthread_key_create(&key, nullptr) == 0 && pthread_getspecific(key) == nullptr);
        assert(pthread_setspecific(key, &key) == 0 && pthread_key_delete(key) == 0);
      }
    } else {
      ungetwc(L'a' + i, wide);
      assert(fgetwc(wide) == L'a' + i);
    }
  });
}
