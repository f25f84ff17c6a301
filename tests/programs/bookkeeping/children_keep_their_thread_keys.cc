// Tasks that each make a thread key and keep it do not conflict. Its value comes with the join, and its destructor runs.
//
// stdout: destroyed 7

#include <pthread.h>
#include <threads.h>
#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <cstdio>
#include <memory>
#include <memory_resource>
#include <set>
#include <vector>

pthread_key_t keys[100];
int seven = 7;

void Make(size_t i) {
  const auto destroy = [](void* value) { std::printf("destroyed %d\n", *static_cast<int*>(value)); };
  assert(pthread_key_create(&keys[i], i == 11 ? +destroy : nullptr) == 0 && pthread_getspecific(keys[i]) == nullptr);
  assert(pthread_setspecific(keys[i], i == 11 ? static_cast<void*>(&seven) : &keys[i]) == 0);
}

int main() {
  tine::Group group = tine::fork_each(9, [](size_t i) {
    Make(10 * i);
    tine::parallel_for(3, [=](size_t j) {
      for (size_t k = 1; k <= 3; ++k) Make(10 * i + 3 * j + k);
    });
  });
  for (size_t i = 90; i < 100; ++i) Make(i);
  assert(group.join_all().empty());
  assert(std::set(keys, keys + 100).size() == 100);
  for (size_t i = 0; i < 100; ++i) assert(i == 11 || pthread_getspecific(keys[i]) == &keys[i]);

  tine::parallel_for(5, [](size_t i) { assert(pthread_key_delete(keys[i]) == 0); });
  assert(pthread_setspecific(keys[1], keys) == EINVAL && pthread_key_delete(keys[1]) == EINVAL);

  tine::parallel_for(2, [](size_t i) {
    assert(tss_create(&keys[i], nullptr) == thrd_success && tss_set(keys[i], &keys[i]) == thrd_success);
  });
  assert(tss_get(keys[0]) == &keys[0] && tss_get(keys[1]) == &keys[1]);

  std::unique_ptr<std::pmr::synchronized_pool_resource> pools[3];
  void* blocks[3];
  tine::parallel_for(3, [&](size_t i) {
    pools[i] = std::make_unique<std::pmr::synchronized_pool_resource>();
    blocks[i] = pools[i]->allocate(8);
  });
  for (size_t i = 0; i < 3; ++i) pools[i]->deallocate(blocks[i], 8), pools[i].reset();

  tine::fork([] {
    std::vector<pthread_key_t> all(1025);
    for (size_t i = 0; i < all.size(); ++i) assert(pthread_key_create(&all[i], nullptr) == (i < 1024 ? 0 : EAGAIN));
  }).join();
  pthread_exit(nullptr);
}
