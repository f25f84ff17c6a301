// A lock or a key that a child takes and releases must end as it began, since the libraries are judged by net change.
#include <pthread.h>

#include <cstddef>
#include <cstdint>

#include "guest/image.h"

// glibc's reader-writer lock remembers whether a reader or a writer held it last. With one thread nobody is waiting, so
// a free one can go back to how it was made.
extern "C" int __real_pthread_rwlock_unlock(pthread_rwlock_t* lock);
extern "C" int __wrap_pthread_rwlock_unlock(pthread_rwlock_t* lock) {
  constexpr unsigned kWritersTurn = 1;  // PTHREAD_RWLOCK_WRPHASE. Any other bit means that it is held.
  const int error = __real_pthread_rwlock_unlock(lock);
  if ((lock->__data.__readers & ~kWritersTurn) == 0) lock->__data.__readers = lock->__data.__wrphase_futex = 0;
  return error;
}

// glibc counts each key's uses, so that a value which another thread left under it goes stale. There is no other
// thread.
struct KeyWords {
  std::uintptr_t uses;
  void* pointer;
};
extern "C" KeyWords __pthread_keys[];
extern "C" int __real_pthread_key_delete(pthread_key_t key);
extern "C" int __wrap_pthread_key_delete(pthread_key_t key) {
  constexpr std::size_t kKeysInBlock = 32;
  if (const int error = __real_pthread_key_delete(key)) return error;
  __pthread_keys[key] = {};
  // The thread's first block of values is followed by a pointer to each block.
  auto* const first_block = reinterpret_cast<KeyWords*>(tine::guest::ThreadSpecificValues().begin);
  KeyWords* const block = reinterpret_cast<KeyWords**>(first_block + kKeysInBlock)[key / kKeysInBlock];
  if (block != nullptr) block[key % kKeysInBlock] = {};
  return 0;
}
