#include "toolchain/guest/outbox.h"

#include <atomic>

#include "toolchain/guest/gate.h"

// They count no ticks, and so cannot end the task half way through a record.
extern "C" void* UnpaidCopy(void* to, const void* from, std::size_t size) asm("__real_memcpy");
extern "C" int UnpaidCompare(const void* a, const void* b, std::size_t size) asm("__real_memcmp");

namespace tine::guest {
namespace {

using Record = abi::OutboxRecord;

// A rollback spares it, as it does the node's files. The stack would have to be nearly full to reach it.
static_assert(kFaultStack.Contains(abi::kOutbox) && kFaultStack.Contains(abi::kOutbox + 6 * abi::kMiB));

constexpr int kCallsBeforeOpening = 6;
constexpr std::size_t kMostDataBytes = sizeof(abi::Outbox) / 4;

constinit int calls = 0;

abi::Outbox& TheOutbox() {
  return *reinterpret_cast<abi::Outbox*>(abi::kOutbox);  // NOLINT(performance-no-int-to-ptr)
}

Record* RecordAt(std::uint32_t offset) { return reinterpret_cast<Record*>(TheOutbox().records + offset); }

bool ContinuesLast(RecordKind kind, std::string_view name, std::uint64_t place) {
  if (TheOutbox().size == 0 || kind == RecordKind::kResize) return false;
  const Record* last = RecordAt(TheOutbox().last_record);
  if (last->kind != kind) return false;
  if (kind == RecordKind::kText) return last->place == place;
  return last->place + last->data_bytes == place && last->name_bytes == name.size() &&
         UnpaidCompare(last + 1, name.data(), name.size()) == 0;
}

}  // namespace

void NoteCallToWrite() {
  if (!IsOutboxOpen() && ++calls == kCallsBeforeOpening) CallNode(Call::kOpenOutbox);
}

bool IsOutboxOpen() { return calls == kCallsBeforeOpening; }
void CloseOutbox() { calls = 0; }

bool PutInOutbox(RecordKind kind, std::string_view name, std::uint64_t place, std::span<const char> data) {
  if (!IsOutboxOpen() || data.size() > kMostDataBytes) return false;
  abi::Outbox& outbox = TheOutbox();
  if (outbox.size + sizeof(Record) + name.size() + data.size() > sizeof outbox.records) {
    CallNode(Call::kOpenOutbox);  // Any call empties it.
  }
  std::uint32_t record = outbox.last_record;
  std::uint32_t end = outbox.size;
  if (!ContinuesLast(kind, name, place)) {
    record = end;
    *RecordAt(record) = {.place = place, .name_bytes = static_cast<std::uint16_t>(name.size()), .kind = kind};
    UnpaidCopy(RecordAt(record) + 1, name.data(), name.size());
    end += sizeof(Record) + name.size();
  }
  UnpaidCopy(outbox.records + end, data.data(), data.size());  // If this faults, nothing has changed.
  RecordAt(record)->data_bytes += data.size();
  outbox.last_record = record;
  std::atomic_signal_fence(std::memory_order_release);
  outbox.size = end + data.size();
  return true;
}

}  // namespace tine::guest
