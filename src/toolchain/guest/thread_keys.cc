#include "toolchain/guest/thread_keys.h"

#include <pthread.h>
#include <threads.h>

#include <cerrno>
#include <climits>
#include <utility>

#include "toolchain/guest/image.h"
#include "toolchain/guest/task.h"

struct KeyWords {
  std::uintptr_t uses;
  void* pointer;
};

extern "C" {
extern KeyWords __pthread_keys[];
int __real_pthread_key_create(pthread_key_t* key, void (*destructor)(void*));
int __real_pthread_key_delete(pthread_key_t key);
void* __real_pthread_getspecific(pthread_key_t key);
int __real_pthread_setspecific(pthread_key_t key, const void* value);
}

namespace tine::guest {
namespace {

using Destructor = void (*)(void*);

struct Slot {
  Destructor destructor;  // Null if the key is free.
  void* value;
};

// Far from the library's, so that a key which nobody made is unlikely to be one.
constexpr std::uint64_t kFirstKey = 1 << 16;
constexpr std::uint64_t kEndOfKeys = kThreadKeys.size() / sizeof(Slot);

void DoNothing(void*) {}

Slot& SlotOf(std::uint64_t key) { return reinterpret_cast<Slot*>(kThreadKeys.begin)[key]; }
bool IsAChilds(std::uint64_t key) { return key >= kFirstKey && key < kEndOfKeys && SlotOf(key).destructor != nullptr; }

// glibc counts each key's uses, so that a value which another thread left under it goes stale. There is no other
// thread, and a key that a child makes and deletes must end as it began.
int DeleteLibrarysKey(pthread_key_t key) {
  constexpr std::size_t kKeysInBlock = 32;
  if (const int error = __real_pthread_key_delete(key)) return error;
  __pthread_keys[key] = {};
  // The thread's first block of values is followed by a pointer to each block.
  auto* const first_block = reinterpret_cast<KeyWords*>(ThreadSpecificValues().begin);
  KeyWords* const block = reinterpret_cast<KeyWords**>(first_block + kKeysInBlock)[key / kKeysInBlock];
  if (block != nullptr) block[key % kKeysInBlock] = {};
  return 0;
}

void DestroyChildrensKeys(void*) {
  for (int round = 0; round < PTHREAD_DESTRUCTOR_ITERATIONS; ++round) {
    for (const std::uint64_t key : KeptThreadKeys()) {
      if (void* const value = std::exchange(SlotOf(key).value, nullptr)) SlotOf(key).destructor(value);
    }
  }
}

}  // namespace

PrivateVector<std::uint64_t> KeptThreadKeys() {
  PrivateVector<std::uint64_t> kept;
  if (!task.thread_keys.made()) return kept;
  for (const std::uint64_t key : *task.thread_keys) {
    if (IsAChilds(key) && SlotOf(key).destructor != DoNothing) kept.push_back(key);
  }
  return kept;
}

void AdoptThreadKey(std::uint64_t key) { task.thread_keys->insert(key); }

void DestroyChildrensKeysAtThreadExit() {
  pthread_key_t key;
  if (!KeptThreadKeys().empty() && __real_pthread_key_create(&key, DestroyChildrensKeys) == 0)
    __real_pthread_setspecific(key, &task);
}

extern "C" {

int __wrap_pthread_key_create(pthread_key_t* key, Destructor destructor) {
  if (task.is_root() || !task.origin->keeps_heap) return __real_pthread_key_create(key, destructor);
  constexpr std::uint64_t kPlaces = kEndOfKeys - kFirstKey - PTHREAD_KEYS_MAX;
  const std::uint64_t first = kFirstKey + (task.parents_identity % kPlaces + task.number * PTHREAD_KEYS_MAX) % kPlaces;
  for (std::uint64_t next = first; next < first + PTHREAD_KEYS_MAX; ++next) {
    if (IsAChilds(next)) continue;
    SlotOf(next) = {destructor != nullptr ? destructor : DoNothing};
    AdoptThreadKey(next);
    *key = next;
    return 0;
  }
  return EAGAIN;
}

int __wrap_pthread_key_delete(pthread_key_t key) {
  if (!IsAChilds(key)) return DeleteLibrarysKey(key);
  SlotOf(key) = {};
  return 0;
}

void* __wrap_pthread_getspecific(pthread_key_t key) {
  return IsAChilds(key) ? SlotOf(key).value : __real_pthread_getspecific(key);
}

int __wrap_pthread_setspecific(pthread_key_t key, const void* value) {
  if (!IsAChilds(key)) return __real_pthread_setspecific(key, value);
  SlotOf(key).value = const_cast<void*>(value);
  return 0;
}

// C's own names for them.
int __wrap_tss_create(tss_t* key, Destructor destructor) {
  return __wrap_pthread_key_create(key, destructor) == 0 ? thrd_success : thrd_error;
}
void __wrap_tss_delete(tss_t key) { __wrap_pthread_key_delete(key); }
void* __wrap_tss_get(tss_t key) { return __wrap_pthread_getspecific(key); }
int __wrap_tss_set(tss_t key, void* value) {
  return __wrap_pthread_setspecific(key, value) == 0 ? thrd_success : thrd_error;
}

}  // extern "C"
}  // namespace tine::guest
