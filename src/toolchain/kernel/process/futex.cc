#include "toolchain/kernel/process/futex.h"

#include <linux/futex.h>
#include <list>
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/clocks.h"

namespace tine::kernel {
namespace {

// A space and an address; or, with the top bit set, an inode and an offset.
using Key = std::pair<std::uint64_t, std::uint64_t>;

// It is in the queue for as long as its call lasts.
struct Waiter {
  static std::list<Waiter*>& Queue() {
    static std::list<Waiter*> queue;
    return queue;
  }
  Waiter(Key key, std::uint32_t bits) : key(key), bits(bits), place(Queue().insert(Queue().end(), this)) {}
  Waiter(const Waiter&) = delete;
  ~Waiter() { Queue().erase(place); }

  Key key;
  std::uint32_t bits;
  std::list<Waiter*>::iterator place;
  bool is_woken = false;
};

Result<Key> KeyOf(Address address) {
  if (address % sizeof(int) != 0) return Error(EINVAL);
  const Region* const region = ThisSpace().Find(address);
  if (region == nullptr || !region->is_shared) return Key(ThisSpace().id, address);
  return Key(region->file->number | std::uint64_t{1} << 63, ThisSpace().From(address).offset);
}

// With a `new_key`, up to `most_moved` more then wait on that.
long Wake(Key key, long most, std::uint32_t bits = FUTEX_BITSET_MATCH_ANY, Key new_key = {}, long most_moved = 0) {
  long count = 0;
  for (Waiter* waiter : Waiter::Queue()) {
    if (count >= most + most_moved) break;
    if (waiter->is_woken || waiter->key != key || (waiter->bits & bits) == 0) continue;
    if (count++ < most) {
      waiter->is_woken = true;
    } else {
      waiter->key = new_key;
    }
  }
  return count;
}

CallResult Wait(User<int> word, int expected, std::uint32_t bits, Nanoseconds timeout) {
  Call& call = ThisCall();
  if (!call.is_repeated) {
    const Key key = TRY(KeyOf(word.address));
    if (TRY(word.Load()) != expected) return Error(EAGAIN);
    call.state = std::make_shared<Waiter>(key, bits);
    SetDeadline(timeout);
  }
  const auto* const waiter = static_cast<Waiter*>(call.state.get());
  if (waiter->is_woken) return 0;
  if (IsPastDeadline()) return Error(ETIMEDOUT);
  return WaitUntil([waiter] { return waiter->is_woken; }, timeout == kNever ? OnSignal::kMayRestart : OnSignal::kFails);
}

CallResult WakeWithOperation(Key key, int most, User<int> other, int most_of_other, std::uint32_t code) {
  int operand = static_cast<int>(code << 8) >> 20;
  const int compared = static_cast<int>(code << 20) >> 20;
  const std::uint32_t operation = code >> 28 & 7, comparison = code >> 24 & 15;
  if (operation > FUTEX_OP_XOR || comparison > FUTEX_OP_CMP_GE) return Error(ENOSYS);
  if ((code >> 28 & FUTEX_OP_OPARG_SHIFT) != 0) operand = 1 << (operand & 31);
  const Key other_key = TRY(KeyOf(other.address));
  const int old = TRY(other.Load());
  TRY(other.Store(std::array{operand, old + operand, old | operand, old & ~operand, old ^ operand}[operation]));
  const bool holds = std::array{old == compared, old != compared, old<compared, old <= compared, old> compared,
                                old >= compared}[comparison];
  return Wake(key, std::max(most, 1)) + (holds ? Wake(other_key, std::max(most_of_other, 1)) : 0);
}

CallResult Futex(User<int> word, int request, int value, Address fourth, User<int> other, int last) {
  const int operation = request & FUTEX_CMD_MASK;
  const bool has_bits = operation == FUTEX_WAIT_BITSET || operation == FUTEX_WAKE_BITSET;
  const std::uint32_t bits = has_bits ? last : FUTEX_BITSET_MATCH_ANY;
  if (bits == 0) return Error(EINVAL);
  switch (operation) {
    case FUTEX_WAIT:
    case FUTEX_WAIT_BITSET: {
      Nanoseconds timeout = fourth == 0 ? kNever : TRY(ToNanoseconds(TRY(User<timespec>{fourth}.Load())));
      if (has_bits)
        timeout = TRY(TimeUntil((request & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC, timeout));
      return Wait(word, value, bits, timeout);
    }
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      return Wake(TRY(KeyOf(word.address)), std::max(value, 1), bits);
    case FUTEX_CMP_REQUEUE:
      if (TRY(word.Load()) != last) return Error(EAGAIN);
      [[fallthrough]];
    case FUTEX_REQUEUE:
      if (value < 0 || static_cast<int>(fourth) < 0) return Error(EINVAL);
      return Wake(TRY(KeyOf(word.address)), value, bits, TRY(KeyOf(other.address)), static_cast<int>(fourth));
    case FUTEX_WAKE_OP:
      return WakeWithOperation(TRY(KeyOf(word.address)), value, other, static_cast<int>(fourth), last);
    default:
      return Error(ENOSYS);  // As a Linux that has no inheritance of priorities.
  }
}

Result<> AbandonMutex(User<std::uint32_t> word, int owner) {
  const std::uint32_t value = TRY(word.Load());
  if (static_cast<int>(value & FUTEX_TID_MASK) != owner) return {};
  TRY(word.Store((value & FUTEX_WAITERS) | FUTEX_OWNER_DIED));
  Wake(TRY(KeyOf(word.address)), 1);
  return {};
}

Result<> AbandonMutexes(const Thread& thread) {
  const auto [first, offset, in_progress] = TRY((User<std::array<Address, 3>>{thread.robust_futexes}.Load()));
  Address entry = first & -2;
  for (int i = 0; i < ROBUST_LIST_LIMIT && entry != thread.robust_futexes; ++i) {
    TRY(AbandonMutex({entry + offset}, thread.id));
    entry = TRY(User<Address>{entry}.Load()) & -2;
  }
  return in_progress != 0 ? AbandonMutex({(in_progress & -2) + offset}, thread.id) : Result<>();
}

CallResult SetRobustList(Address head, std::uint64_t size) {
  if (size != sizeof(robust_list_head)) return Error(EINVAL);
  ThisThread().robust_futexes = head;
  return 0;
}

CallResult SetTidAddress(Address address) {
  ThisThread().clear_id_at = address;
  return ThisThread().id;
}

}  // namespace

void ReleaseFutexes(Thread& thread) {
  std::ignore = AbandonMutexes(thread);
  const Result<Key> key = KeyOf(thread.clear_id_at);
  if (key && User<int>{thread.clear_id_at}.Store(0)) Wake(*key, 1);
  thread.robust_futexes = thread.clear_id_at = 0;
}

void AddFutexCalls(CallTable& table) {
  table.Add<Futex>(SYS_futex);
  table.Add<SetRobustList>(SYS_set_robust_list);
  table.Add<SetTidAddress>(SYS_set_tid_address);
}

}  // namespace tine::kernel
