// Carries out the scripts in its input (see script.py) with real stores, allocations, forks and joins. Every task
// prints a checksum of the script's memory when it starts and after each of its joins.

#include <tine/tine.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <variant>
#include <vector>

namespace {

constexpr std::size_t kBlockBytes = 65536;
constexpr std::size_t kAreaBytes = 5 * kBlockBytes;  // Room for the largest window, wherever the area starts.

class Words {
 public:
  explicit Words(std::span<const std::uint32_t> words) : words_(words) {}

  bool empty() const { return words_.empty(); }
  std::uint32_t Take() { return TakeSpan(1)[0]; }
  template <std::size_t kCount>
  std::array<std::uint32_t, kCount> Take() {
    std::array<std::uint32_t, kCount> taken;
    for (auto& word : taken) word = Take();
    return taken;
  }
  Words TakeSized() { return Words(TakeSpan(Take())); }
  std::vector<Words> TakeList() {
    std::vector<Words> list;
    for (std::uint32_t count = Take(); count > 0; --count) list.push_back(TakeSized());
    return list;
  }

 private:
  std::span<const std::uint32_t> TakeSpan(std::size_t count) {
    const auto taken = words_.first(count);
    words_ = words_.subspan(count);
    return taken;
  }

  std::span<const std::uint32_t> words_;
};

constexpr auto kCrcTable = [] {
  std::array<std::uint32_t, 256> table;
  for (std::uint32_t byte = 0; byte < 256; ++byte) {
    table[byte] = byte;
    for (int bit = 0; bit < 8; ++bit) table[byte] = table[byte] >> 1 ^ (table[byte] & 1 ? 0xEDB88320 : 0);
  }
  return table;
}();

struct Slot {
  std::uint8_t* volatile bytes;
  volatile std::size_t size;
};

// Nothing else has these sizes, and the large ones fill whole blocks. So the place of one that is freed is not used
// again.
constexpr std::size_t kCellBytes[] = {640, 640, 640, 640, 640, 5376, 3 * kBlockBytes - 64, 40 * kBlockBytes - 64};
constexpr std::size_t kBytesOfCells = 4 * std::size(kCellBytes);

std::uint8_t* cells[std::size(kCellBytes)];
std::uint8_t global_area[kAreaBytes];
Slot slots[4];
std::uint8_t* windows[3];
std::size_t window_bytes;

std::uint8_t* At(std::size_t offset) {
  if (offset < 3 * window_bytes) return windows[offset / window_bytes] + offset % window_bytes;
  const std::size_t cell = (offset - 3 * window_bytes) / 4, size = kCellBytes[cell];
  return cells[cell] + std::array<std::size_t, 4>{0, 1, size / 2, size - 1}[offset % 4];
}

std::uint32_t Checksum() {
  std::uint32_t crc = ~0U;
  const auto add = [&](const std::uint8_t* bytes, std::size_t size) {
    for (std::uint8_t byte : std::span(bytes, size)) crc = kCrcTable[(crc ^ byte) & 0xFF] ^ crc >> 8;
  };
  for (const std::uint8_t* window : windows) add(window, window_bytes);
  for (const Slot& slot : slots) add(slot.bytes, slot.size);
  return ~crc;
}

void Print(const char* verb, std::uint32_t number) { printf("%s %s %u\n", tine::task_id().c_str(), verb, number); }

// The compiler makes each constant size one instruction; the rest go to the C library.
void Fill(std::uint8_t* bytes, int value, std::size_t size) {
  switch (size) {
    case 1:
      return void(memset(bytes, value, 1));
    case 2:
      return void(memset(bytes, value, 2));
    case 4:
      return void(memset(bytes, value, 4));
    case 8:
      return void(memset(bytes, value, 8));
    case 16:
      return void(memset(bytes, value, 16));
    default:
      return void(memset(bytes, value, size));
  }
}

// Like a simulator's function, it has enough stores to ask first whether any of them is kept.
constexpr std::size_t kMostUnrolled = 12;
[[gnu::noinline]] void StoreSameUnrolled(volatile std::uint8_t* bytes, std::size_t size) {
#pragma unroll
  for (std::size_t i = 0; i < kMostUnrolled; ++i) {
    if (i < size) bytes[i] = +bytes[i];
  }
}

template <class T>
tine::Reducer MakeReducer(std::uint8_t* bytes, std::size_t count, std::uint32_t reduction) {
  const std::span place(reinterpret_cast<T*>(bytes), count);
  if constexpr (std::is_integral_v<T>) {
    return std::array{tine::sum(place),    tine::min(place),     tine::max(place),
                      tine::bit_or(place), tine::bit_and(place), tine::bit_xor(place)}[reduction];
  }
  return tine::sum(place);
}

tine::ForkOptions TakeOptions(Words& words) {
  constexpr std::array kMakeReducer = {
      MakeReducer<std::uint8_t>, MakeReducer<std::uint16_t>, MakeReducer<std::uint32_t>, MakeReducer<std::uint64_t>,
      MakeReducer<std::int8_t>,  MakeReducer<std::int16_t>,  MakeReducer<std::int32_t>,  MakeReducer<std::int64_t>,
      MakeReducer<float>,        MakeReducer<double>};
  tine::ForkOptions options;
  if (words.Take()) {
    const auto [first, first_size, second, second_size] = words.Take<4>();
    options.keep = tine::only(std::span(At(first), first_size), std::span(At(second), second_size));
  }
  for (std::uint32_t left = words.Take(); left > 0; --left) {
    const auto [offset, count, element, reduction] = words.Take<4>();
    options.reduce.push_back(kMakeReducer[element](At(offset), count, reduction));
  }
  return options;
}

// Writes a byte in each of many blocks, and leaves no trace. The node then maps what the task writes next as private.
bool scatters;
void Scatter() {
  constexpr std::size_t kBytes = 64 * 32 * kBlockBytes;
  if (!scatters) return;
  auto* const bytes = static_cast<volatile std::uint8_t*>(malloc(kBytes));
  for (std::size_t at = 0; at < kBytes; at += kBytes / 64) bytes[at] = 0;
  free(const_cast<std::uint8_t*>(bytes));
}

// One task. Each operation takes its own operands.
class Body {
 public:
  explicit Body(Words words) : words_(words) {}

  std::uint32_t Run() {
    constexpr std::array kOperations = {&Body::Store, &Body::StoreSame, &Body::Nudge, &Body::Resize, &Body::Say,
                                        &Body::Fail,  &Body::Join,      &Body::Fork,  &Body::Free};
    Print("starts", Checksum());
    Scatter();
    while (!words_.empty()) {
      const auto operation = kOperations[words_.Take()];
      operation == &Body::StoreSame ? StoreSame() : (this->*operation)();
    }
    return Checksum();
  }

 private:
  void Store() {
    const auto [offset, size, count, stride, value] = words_.Take<5>();
    for (std::uint32_t run = 0; run < count; ++run) Fill(At(offset) + run * stride, value, size);
  }

  // Inlined, it stores from a frame that is older than the task's forks.
  [[gnu::always_inline]] void StoreSame() {
    const auto [offset, size] = words_.Take<2>();
    if (size <= kMostUnrolled && offset % 2 == 0) return StoreSameUnrolled(At(offset), size);
    for (volatile std::uint8_t& byte : std::span(At(offset), size)) byte = +byte;
  }

  void Nudge() {
    const auto [offset, size, amount] = words_.Take<3>();
    for (std::uint8_t& byte : std::span(At(offset), size)) std::atomic_ref(byte) += amount;
  }

  void Resize() {
    const auto [index, size, value, in_place] = words_.Take<4>();
    Slot& slot = slots[index];
    const std::size_t kept = std::min<std::size_t>(+slot.size, size);
    std::uint8_t* bytes = nullptr;
    if (in_place && size > 0) {
      bytes = static_cast<std::uint8_t*>(realloc(slot.bytes, size));
    } else {
      if (size > 0) bytes = static_cast<std::uint8_t*>(malloc(size));
      if (kept > 0) memcpy(bytes, slot.bytes, kept);
      free(slot.bytes);
    }
    if (size > kept) memset(bytes + kept, value, size - kept);
    slot.bytes = bytes;
    slot.size = size;
  }

  void Free() { free(cells[words_.Take()]); }

  void Say() { Print("says", words_.Take()); }

  void Fail() {
    const std::uint32_t kind = words_.Take();
    if (kind == 0) throw std::runtime_error("as scripted");
    if (kind == 1) abort();
    if (kind == 2) *reinterpret_cast<volatile std::uint8_t*>(kind) = 0;
    exit(1);
  }

  void Fork() {
    const bool single = words_.Take();
    const tine::ForkOptions options = TakeOptions(words_);
    const std::vector<Words> bodies = words_.TakeList();
    if (single) {
      forks_.emplace_back(tine::fork([&] { return Body(bodies[0]).Run(); }, options));
    } else {
      forks_.emplace_back(tine::fork_each(bodies.size(), [&](std::size_t i) { Body(bodies[i]).Run(); }, options));
    }
  }

  void Join() {
    const auto [index, rest] = words_.Take<2>();
    std::vector<tine::TaskFailed> failures;
    try {
      if (auto* task = std::get_if<0>(&forks_[index])) {
        Print("got", task->join());
      } else if (rest) {
        failures = std::get<1>(forks_[index]).join_all();
      } else {
        std::get<1>(forks_[index]).join_next();
      }
    } catch (const tine::TaskFailed& failed) {
      failures.push_back(failed);
    }
    for (const auto& failed : failures) printf("%s lost %s\n", tine::task_id().c_str(), failed.task.c_str());
    Print("has", Checksum());
    Scatter();
  }

  Words words_;
  std::vector<std::variant<tine::Task<std::uint32_t>, tine::Group>> forks_;
};

void RunScript(Words script) {
  std::uint8_t stack_area[kAreaBytes];
  void* const areas[] = {global_area, stack_area, calloc(kAreaBytes, 1)};
  window_bytes = script.Take();
  for (int i = 0; i < 3; ++i) {
    const std::uintptr_t middle = (reinterpret_cast<std::uintptr_t>(areas[i]) / kBlockBytes + 3) * kBlockBytes;
    windows[i] = reinterpret_cast<std::uint8_t*>(middle - window_bytes / 2);
  }
  memset(windows[1], 0, window_bytes);
  [[maybe_unused]] void* volatile keep_their_spans[] = {malloc(640), malloc(5376)};
  for (std::size_t i = 0; i < std::size(cells); ++i) cells[i] = static_cast<std::uint8_t*>(calloc(kCellBytes[i], 1));
  if (tine::task_id() == "0") {
    fprintf(stderr, "memory at %p %p %p", windows[0], windows[1], windows[2]);
    for (std::size_t i = 0; i < kBytesOfCells; ++i) fprintf(stderr, " %p", At(3 * window_bytes + i));
    fprintf(stderr, " %p\n", slots);
  }
  Body(script.TakeSized()).Run();
}

}  // namespace

int main(int argc, char**) {
  scatters = argc > 1;
  const auto input = tine::input("scripts");
  const std::vector<Words> scripts =
      Words({reinterpret_cast<const std::uint32_t*>(input.data()), input.size() / 4}).TakeList();
  tine::parallel_for(scripts.size() - 1, [&](std::size_t i) { RunScript(scripts[i]); }, {.keep = tine::only()});
  RunScript(scripts.back());
}
