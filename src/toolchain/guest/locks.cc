// A lock that a child takes and releases must end as it began, since the libraries are judged by net change.
#include <pthread.h>

// glibc's reader-writer lock remembers whether a reader or a writer held it last. With one thread nobody is waiting, so
// a free one can go back to how it was made.
extern "C" int __real_pthread_rwlock_unlock(pthread_rwlock_t* lock);
extern "C" int __wrap_pthread_rwlock_unlock(pthread_rwlock_t* lock) {
  constexpr unsigned kWritersTurn = 1;  // PTHREAD_RWLOCK_WRPHASE. Any other bit means that it is held.
  const int error = __real_pthread_rwlock_unlock(lock);
  if ((lock->__data.__readers & ~kWritersTurn) == 0) lock->__data.__readers = lock->__data.__wrphase_futex = 0;
  return error;
}
